// Tells a file that only Tine has written from one that something else has written to since, without reading it. The
// seal is in the fraction of its time of modification, so it needs no clock, and outlasts a faithful copy.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

namespace tine {

inline constexpr long kSealNanoseconds = 841'463'000;

inline bool IsSealed(const struct stat& status) { return status.st_mtim.tv_nsec == kSealNanoseconds; }

// If it cannot, or the file system keeps no fractions, the file only stays unsealed.
inline void SealFile(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return;
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {status.st_mtim.tv_sec - 1, kSealNanoseconds}}};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
}

}  // namespace tine
