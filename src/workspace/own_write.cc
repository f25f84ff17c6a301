#include "workspace/own_write.h"

#include <immintrin.h>

namespace tine {
namespace {

__m256i Load(const std::uint8_t* bytes) { return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes)); }

std::uint64_t NonZeroBytes(__m256i low, __m256i high) {
  const auto zeros = [](__m256i bytes) -> std::uint64_t {
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_setzero_si256())));
  };
  return ~(zeros(low) | zeros(high) << 32);
}

}  // namespace

void FindWrittenLines(std::uint32_t offset, const std::uint8_t* contents, const std::uint8_t* marks,
                      const std::uint8_t* baseline, std::vector<WrittenLine>& lines) {
  for (std::uint32_t at = 0; at < kPageBytes; at += WrittenLine::kBytes) {
    const __m256i low_marks = Load(marks + at);
    const __m256i high_marks = Load(marks + at + 32);
    const __m256i low = Load(contents + at) ^ Load(baseline + at);
    const __m256i high = Load(contents + at + 32) ^ Load(baseline + at + 32);
    const __m256i any = low_marks | high_marks | low | high;
    if (_mm256_testz_si256(any, any) != 0) continue;
    const std::uint64_t stored = NonZeroBytes(low_marks, high_marks);
    lines.push_back({offset + at, stored, NonZeroBytes(low, high) & ~stored});
    std::memcpy(lines.back().bytes.data(), contents + at, WrittenLine::kBytes);
  }
}

void Expand(std::span<const WrittenLine> lines, BlockChanges& changes, Block& contents) {
  changes.stored.words().fill(0);
  changes.changed.words().fill(0);
  for (const WrittenLine& line : lines) {
    changes.stored.words()[line.offset / WrittenLine::kBytes] = line.stored;
    changes.changed.words()[line.offset / WrittenLine::kBytes] = line.changed;
    std::memcpy(&contents[line.offset], line.bytes.data(), WrittenLine::kBytes);
  }
}

}  // namespace tine
