#include "tools/client/image_hashes.h"

#include <sys/stat.h>

#include <map>
#include <ranges>
#include <thread>

#include "abi/image.h"
#include "base/codec.h"
#include "base/small_file.h"
#include "tools/client/home.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr off_t kLeastImageBytes = 32 << 20;  // A smaller one is hashed in less time than BeforeReading waits.
constexpr std::size_t kMostNotes = 64;

struct Note {
  std::vector<Hash> chunks;
  Hash check;  // Of the image's identity, and of those.
  TINE_FIELDS(chunks, check)
};

Hash CheckOf(const Hash& identity, const std::vector<Hash>& chunks) {
  return HashValues("image's chunks", identity, chunks);
}

struct stat StatusOf(const Fd& file) {
  struct stat status{};
  fstat(file.get(), &status);
  return status;
}

Hash IdentityOf(const struct stat& file) {
  return HashValues("image's inode", file.st_dev, file.st_ino, file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec,
                    file.st_ctim.tv_sec, file.st_ctim.tv_nsec);
}

void RemoveOldest(const fs::path& folder) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> by_time;
  std::error_code error;
  for (fs::directory_iterator note(folder, error); note != fs::directory_iterator(); note.increment(error)) {
    by_time.emplace(note->last_write_time(error), *note);
  }
  for (const fs::path& note : by_time | std::views::values | std::views::drop(kMostNotes)) fs::remove(note, error);
}

}  // namespace

std::optional<ImageHashes> ImageHashes::Of(const fs::path& path, const Fd& file) {
  const struct stat status = StatusOf(file);
  if (!S_ISREG(status.st_mode) || status.st_nlink == 0 || status.st_size < kLeastImageBytes) return std::nullopt;
  std::array<std::uint8_t, abi::kImageMagic.size()> magic{};
  const Result<fs::path> home = Home::DefaultFolder();
  if (!home || !file.ReadAt(0, magic) || AsText(magic) != std::string_view(abi::kImageMagic)) return std::nullopt;
  std::error_code ignored;
  ImageHashes hashes(file, *home / "image-hashes" / HashBytes(AsBytes(fs::canonical(path, ignored).native())).Hex());
  hashes.identity_ = IdentityOf(status);
  hashes.has_coarse_times_ = status.st_ctim.tv_nsec == 0;
  return hashes;
}

std::optional<std::vector<Hash>> ImageHashes::Recall() const {
  const std::string text = ReadSmallFile(note_).value_or("");
  Result<Note> note = Decode<Note>(AsBytes(text), "an image's hashes");
  if (!note || note->check != CheckOf(identity_, note->chunks)) return std::nullopt;
  return std::move(note->chunks);
}

void ImageHashes::BeforeReading() const { std::this_thread::sleep_for(has_coarse_times_ ? 2000ms : 20ms); }

void ImageHashes::Remember(const std::vector<Hash>& whole_chunks) const {
  if (IdentityOf(StatusOf(file_)) != identity_ || !MakePrivateFolder(note_.parent_path())) return;
  std::ignore = WriteSmallFile(note_, AsText(Encode(Note{whole_chunks, CheckOf(identity_, whole_chunks)})), 0600);
  RemoveOldest(note_.parent_path());
}

}  // namespace tine
