#include "execute/task/block_image.h"

#include <immintrin.h>

#include <bit>
#include <cstring>

namespace tine {
namespace {

using PageHeader = BlockImageWriter::PageHeader;

constexpr std::size_t kLineBytes = WrittenLine::kBytes;

struct Line {
  explicit Line(const std::uint8_t* bytes) { std::memcpy(this, bytes, sizeof *this); }

  bool is_zero() const { return _mm256_testz_si256(low | high, low | high) != 0; }
  // A bit for each byte.
  std::uint64_t NonZeroBytes() const {
    const auto zeros = [](__m256i half) -> std::uint64_t {
      return static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(half, _mm256_setzero_si256())));
    };
    return ~(zeros(low) | zeros(high) << 32);
  }

  // Zero where both halves' bytes are 0 or 0xff.
  __m256i MixedBytes() const {
    const auto mixed = [](__m256i half) { return half ^ _mm256_cmpgt_epi8(_mm256_setzero_si256(), half); };
    return mixed(low) | mixed(high);
  }

  __m256i low{};
  __m256i high{};
};

// Appends lines, in order, to an image that has room for them.
class Appender {
 public:
  explicit Appender(Bytes& image) : start_(image.data()), end_(start_) {}

  void Add(std::size_t offset, std::uint64_t marks, const Line& line) {
    if (header_at_ == nullptr || header_.page != offset / kPageBytes) {
      EndPage();
      header_ = {.page = offset / kPageBytes};
      header_at_ = std::exchange(end_, end_ + sizeof header_);
    }
    const std::uint64_t bit = 1ULL << offset % kPageBytes / kLineBytes;
    header_.written |= bit;
    if (std::exchange(last_marks_, marks) != marks) {
      header_.with_marks |= bit;
      Copy(marks);
    }
    if (!line.is_zero()) {
      header_.with_bytes |= bit;
      Copy(line);
    }
  }

  ByteView Finish() {
    EndPage();
    return {start_, end_};
  }

 private:
  void Copy(const auto& value) {
    std::memcpy(end_, &value, sizeof value);
    end_ += sizeof value;
  }
  void EndPage() {
    if (header_at_ != nullptr) std::memcpy(header_at_, &header_, sizeof header_);
  }

  std::uint8_t* start_;
  std::uint8_t* end_;
  std::uint8_t* header_at_ = nullptr;
  PageHeader header_;
  std::uint64_t last_marks_ = 0;
};

bool Take(ByteView& image, void* to, std::size_t size_bytes) {
  if (image.size() < size_bytes) return false;
  std::memcpy(to, image.data(), size_bytes);
  image = image.subspan(size_bytes);
  return true;
}

void SetMarks(std::uint64_t bits, std::uint8_t* marks) {
  for (std::size_t at = 0; at < kLineBytes; at += 8) {
    const std::uint64_t word = _pdep_u64(bits >> at, 0x0101'0101'0101'0101) * 0xff;
    std::memcpy(marks + at, &word, sizeof word);
  }
}

}  // namespace

ByteView BlockImageWriter::Write(const Block& contents, const Block& marks, const Block& baseline, Pages pages) {
  Appender image(image_);
  __m256i mixed = _mm256_setzero_si256();
  for (std::uint32_t rest = pages; rest != 0; rest &= rest - 1) {
    const std::size_t page = std::size_t{kPageBytes} * std::countr_zero(rest);
    for (std::size_t at = page; at < page + kPageBytes; at += kLineBytes) {
      // The processor's own prefetcher stops at the end of each page.
      __builtin_prefetch(&contents[(at + kPageBytes) % kBlockBytes], 0, 2);
      __builtin_prefetch(&marks[(at + kPageBytes) % kBlockBytes], 0, 2);
      const Line own_marks(&marks[at]);
      mixed |= own_marks.MixedBytes();
      const std::uint64_t stored = own_marks.NonZeroBytes();
      if (stored != 0 || std::memcmp(&contents[at], &baseline[at], kLineBytes) != 0) {
        image.Add(at, stored, Line(&contents[at]));
      }
    }
  }
  saw_wild_store_ = _mm256_testz_si256(mixed, mixed) == 0;
  return image.Finish();
}

ByteView BlockImageWriter::Write(std::span<const WrittenLine> lines) {
  Appender image(image_);
  for (const WrittenLine& line : lines) image.Add(line.offset, line.stored, Line(line.bytes.data()));
  return image.Finish();
}

bool ApplyBlockImage(ByteView image, Block& contents, const std::function<Block&()>& get_marks) {
  std::uint8_t* marks = nullptr;
  std::uint64_t stored = 0;
  while (!image.empty()) {
    PageHeader header;
    if (!Take(image, &header, sizeof header) || header.page >= kBlockBytes / kPageBytes) return false;
    for (std::uint64_t rest = header.written; rest != 0; rest &= rest - 1) {
      const int line = std::countr_zero(rest);
      const std::size_t at = header.page * kPageBytes + line * kLineBytes;
      if ((header.with_marks >> line & 1) != 0 && !Take(image, &stored, sizeof stored)) return false;
      if (stored != 0 && marks == nullptr) marks = get_marks().data();
      if (stored != 0) SetMarks(stored, &marks[at]);
      if ((header.with_bytes >> line & 1) == 0) {
        std::memset(&contents[at], 0, kLineBytes);
      } else if (!Take(image, &contents[at], kLineBytes)) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace tine
