#include "data/workspace/own_write.h"

#include <immintrin.h>

#include <bit>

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

void FindWrittenLines(const PageToCompare& page, std::vector<WrittenLine>& lines) {
  for (std::uint64_t rest = page.lines; rest != 0; rest &= rest - 1) {
    const int line = std::countr_zero(rest);
    const std::uint32_t at = line * WrittenLine::kBytes;
    const __m256i low = Load(page.contents + at) ^ Load(page.baseline + at);
    const __m256i high = Load(page.contents + at + 32) ^ Load(page.baseline + at + 32);
    const bool has_marks = (page.marked_lines >> line & 1) != 0;
    if (!has_marks && _mm256_testz_si256(low | high, low | high) != 0) continue;
    const std::uint64_t stored = has_marks ? NonZeroBytes(Load(page.marks + at), Load(page.marks + at + 32)) : 0;
    const std::uint64_t changed = NonZeroBytes(low, high) & ~stored;
    if ((stored | changed) == 0) continue;
    lines.push_back({page.offset + at, stored, changed});
    std::memcpy(lines.back().bytes.data(), page.contents + at, WrittenLine::kBytes);
  }
}

void Expand(std::span<const WrittenLine> lines, BlockChanges& changes, Block& contents) {
  changes = {};
  for (const WrittenLine& line : lines) {
    changes.stored.set_word(line.offset / WrittenLine::kBytes, line.stored);
    changes.changed.set_word(line.offset / WrittenLine::kBytes, line.changed);
    std::memcpy(&contents[line.offset], line.bytes.data(), WrittenLine::kBytes);
  }
}

}  // namespace tine
