#include "execute/task/block_scan.h"

#include <immintrin.h>

#include <algorithm>

namespace tine {
namespace {

constexpr std::uint32_t kLineBytes = 64;
constexpr std::uint32_t kStepBytes = 2 * kLineBytes;

// Two lines.
struct Step {
  static Step At(const std::uint8_t* bytes) {
    const auto* at = reinterpret_cast<const __m256i*>(bytes);
    return {_mm256_loadu_si256(at), _mm256_loadu_si256(at + 1), _mm256_loadu_si256(at + 2), _mm256_loadu_si256(at + 3)};
  }
  Step operator^(const Step& other) const { return {a ^ other.a, b ^ other.b, c ^ other.c, d ^ other.d}; }

  bool is_zeros() const { return _mm256_testz_si256(a | b | c | d, Ones()) != 0; }
  bool is_ones() const { return _mm256_testc_si256(a & b & c & d, Ones()) != 0; }
  // 0xff for each byte that is not zero.
  Step NonZero() const {
    const auto of = [](__m256i bytes) { return ~_mm256_cmpeq_epi8(bytes, _mm256_setzero_si256()); };
    return {of(a), of(b), of(c), of(d)};
  }
  // The top bit of each byte.
  std::array<std::uint64_t, 2> Bits() const {
    const auto of = [](__m256i bytes) -> std::uint64_t {
      return static_cast<std::uint32_t>(_mm256_movemask_epi8(bytes));
    };
    return {of(a) | of(b) << 32, of(c) | of(d) << 32};
  }
  static __m256i Ones() { return _mm256_set1_epi8(-1); }

  __m256i a, b, c, d;
};

}  // namespace

Pages ScanBlock(const BlockToScan& block, BlockChanges& changes, const WildStoreSink& on_wild_store) {
  const std::uint8_t* const contents = block.contents.data();
  const std::uint8_t* const baseline = block.baseline.data();
  // A baseline of zeros need take up only two lines of the processor's cache.
  const std::uint32_t baseline_offsets = &block.baseline == &ZeroBlock() ? 0 : ~0U;
  std::uint8_t* const marks = block.marks.data();
  std::uint64_t* const all_stored = changes.stored.words().data();
  std::uint64_t* const all_changed = changes.changed.words().data();
  std::fill_n(all_stored, Bitmap::kWords, 0);
  std::fill_n(all_changed, Bitmap::kWords, 0);

  Pages written = 0;
  for (Pages rest = block.pages; rest != 0; rest &= rest - 1) {
    const std::uint32_t begin = std::countr_zero(rest) * kPageBytes;
    for (std::uint32_t at = begin; at < begin + kPageBytes; at += kStepBytes) {
      const Step marked = Step::At(marks + at);
      std::array<std::uint64_t, 2> stored = {~0ULL, ~0ULL};
      if (!marked.is_ones()) {
        const Step differences = Step::At(contents + at) ^ Step::At(baseline + (at & baseline_offsets));
        if (marked.is_zeros() && differences.is_zeros()) continue;  // Most of most blocks.
        const Step plain = marked.NonZero();
        stored = plain.Bits();
        const std::array<std::uint64_t, 2> different = differences.NonZero().Bits();
        all_changed[at / kLineBytes] = different[0] & ~stored[0];
        all_changed[at / kLineBytes + 1] = different[1] & ~stored[1];
        if (!(marked ^ plain).is_zeros() && on_wild_store) [[unlikely]] {
          on_wild_store(at, {marks + at, kStepBytes});
        }
      }
      written |= rest & -rest;
      if ((stored[0] | stored[1]) == 0) continue;
      std::ranges::copy(stored, all_stored + at / kLineBytes);
      std::fill_n(marks + at, kStepBytes, 0);
    }
  }
  return written;
}

}  // namespace tine
