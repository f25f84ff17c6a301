#include "vault/write_ahead_log.h"

#include <algorithm>
#include <bit>

#include "vault/checked_pages.h"

namespace tine {
namespace {

// Offsets in the log's index.
constexpr std::size_t kFrameCountField = 16;
constexpr std::size_t kIndexSaltField = 32;

constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameBytes = kFrameHeaderBytes + kIndexPageBytes;
constexpr std::size_t kFramesPerRead = 32;

std::uint32_t WordAt(ByteView bytes, std::size_t offset) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof word);
  return word;
}

// SQLite's checksum, which runs on through the whole log.
class RunningSum {
 public:
  void Add(ByteView bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += 8) {
      first_ += WordAt(bytes, offset) + second_;
      second_ += WordAt(bytes, offset + 4) + first_;
    }
  }
  bool Matches(ByteView stored) const {
    return std::byteswap(WordAt(stored, 0)) == first_ && std::byteswap(WordAt(stored, 4)) == second_;
  }

 private:
  std::uint32_t first_ = 0;
  std::uint32_t second_ = 0;
};

std::unexpected<Error> DamagedAt(std::uint64_t offset) {
  return Fail(ErrorKind::kBadInput, "the index's log is damaged or cut short, near byte {}", offset);
}

}  // namespace

Result<> CheckLogIsRecoverable(ByteView index, const LogReader& read) {
  const std::size_t frames = index.empty() ? 0 : WordAt(index, kFrameCountField);
  if (frames == 0) return {};
  const ByteView salt = index.subspan(kIndexSaltField, 8);

  const ByteView header = TRY(read(0, kLogHeaderBytes));
  if (header.size() != kLogHeaderBytes) return DamagedAt(0);
  RunningSum sum;
  sum.Add(header.first(24));
  if (!std::ranges::equal(header.subspan(16, 8), salt) || !sum.Matches(header.subspan(24))) return DamagedAt(0);

  for (std::size_t first = 0; first < frames; first += kFramesPerRead) {
    const std::uint64_t offset = kLogHeaderBytes + first * kFrameBytes;
    const std::size_t size = std::min(kFramesPerRead, frames - first) * kFrameBytes;
    const MutableByteView some = TRY(read(offset, size));
    if (some.size() != size) return DamagedAt(offset);
    for (std::size_t start = 0; start < size; start += kFrameBytes) {
      const MutableByteView frame = some.subspan(start, kFrameBytes);
      sum.Add(frame.first(8));
      sum.Add(frame.last(kIndexPageBytes));
      if (!std::ranges::equal(frame.subspan(8, 8), salt) || !sum.Matches(frame.subspan(16))) {
        return DamagedAt(offset + start);
      }
    }
  }
  return {};
}

}  // namespace tine
