#include "data/store/holes.h"

#include <fcntl.h>

#include <array>
#include <cstring>

namespace tine {
namespace {

constexpr std::size_t kBlockBytes = 4096;

bool StartsWithHole(ByteView bytes) {
  static constexpr std::array<std::uint8_t, kBlockBytes> kZeros = {};
  return bytes.size() >= kBlockBytes && std::memcmp(bytes.data(), kZeros.data(), kBlockBytes) == 0;
}

}  // namespace

Result<> SplitAtHoles(ByteView bytes, const VisitStretch& visit) {
  for (std::size_t begin = 0, end = 0; begin < bytes.size(); begin = end) {
    const bool is_hole = StartsWithHole(bytes.subspan(begin));
    do {
      end = std::min(end + kBlockBytes, bytes.size());
    } while (end < bytes.size() && StartsWithHole(bytes.subspan(end)) == is_hole);
    TRY(visit(begin, bytes.subspan(begin, end - begin), is_hole));
  }
  return {};
}

Result<> WriteWithHoles(const Fd& file, std::uint64_t offset, ByteView bytes) {
  return SplitAtHoles(bytes, [&](std::uint64_t at, ByteView stretch, bool is_hole) {
    const bool is_punched = is_hole && fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                 static_cast<off_t>(offset + at), std::ssize(stretch)) == 0;
    return is_punched ? Result<>() : file.WriteAt(offset + at, stretch);
  });
}

}  // namespace tine
