#include "data/workspace/bitmap.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace tine {
namespace {

using TwoWords = unsigned __int128;

constexpr std::size_t kLineBytes = 64;

__m256i Load(const std::uint8_t* bytes) { return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes)); }

// Whether sixteen words are all `fill`, which is all zeros or all ones.
constexpr std::uint32_t kWordsPerStride = 16;
bool IsUniform(const std::uint64_t* words, std::uint64_t fill) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(words);
  const __m256i flip = _mm256_set1_epi64x(static_cast<std::int64_t>(fill));
  const __m256i any =
      (Load(bytes) ^ flip) | (Load(bytes + 32) ^ flip) | (Load(bytes + 64) ^ flip) | (Load(bytes + 96) ^ flip);
  return _mm256_testz_si256(any, any) != 0;
}

}  // namespace

void Bitmap::ForEachWord(Pages pages, std::size_t step, auto visit) {
  for (; pages != 0; pages &= pages - 1) {
    const std::size_t first = std::size_t{kWordsPerPage} * std::countr_zero(pages);
    for (std::size_t word = 0; word < kWordsPerPage; word += step) visit(first + word);
  }
}

void Bitmap::Use(Pages pages) {
  ForEachWord(pages & ~used_, 1, [&](std::size_t i) { words_[i] = 0; });
  used_ |= pages;
}

Bitmap& Bitmap::operator=(const Bitmap& other) {
  if (this == &other) return *this;
  used_ = 0;
  return *this |= other;
}

Bitmap::Words& Bitmap::words() {
  Use(kAllPages);
  return words_;
}

void Bitmap::set_word(std::uint32_t index, std::uint64_t bits) {
  Use(1U << index / kWordsPerPage);
  words_[index] = bits;
}

Bitmap Bitmap::Collect(Pages pages, auto load) {
  const auto bits = [](__m256i bytes) -> std::uint64_t {
    return ~static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_setzero_si256())));
  };
  Bitmap bitmap;
  std::uint32_t found = 0;
  ForEachWord(pages, 2, [&](std::size_t word) {
    const std::size_t at = word * kLineBytes;
    const __m256i a = load(at);
    const __m256i b = load(at + 32);
    const __m256i c = load(at + 64);
    const __m256i d = load(at + 96);
    const __m256i any = a | b | c | d;
    bitmap.words_[word] = bitmap.words_[word + 1] = 0;
    if (_mm256_testz_si256(any, any) != 0) return;  // Most of most blocks.
    found |= 1U << word / kWordsPerPage;
    bitmap.words_[word] = bits(a) | bits(b) << 32;
    bitmap.words_[word + 1] = bits(c) | bits(d) << 32;
  });
  bitmap.used_ = found;
  return bitmap;
}

Bitmap Bitmap::OfDifferences(const std::uint8_t* a, const std::uint8_t* b, Pages pages) {
  return Collect(pages, [=](std::size_t at) { return Load(a + at) ^ Load(b + at); });
}

Bitmap Bitmap::OfNonZero(const std::uint8_t* bytes, Pages pages) {
  return Collect(pages, [=](std::size_t at) { return Load(bytes + at); });
}

void Bitmap::Set(std::uint32_t begin, std::uint32_t end) {
  if (begin >= end) return;
  Use(PagesOf(begin, end));
  const std::uint32_t first = begin / 64;
  const std::uint32_t last = (end - 1) / 64;
  const std::uint64_t head = ~0ULL << begin % 64;
  const std::uint64_t tail = ~0ULL >> (63 - (end - 1) % 64);
  if (first == last) {
    words_[first] |= head & tail;
    return;
  }
  words_[first] |= head;
  std::fill(&words_[first + 1], &words_[last], ~0ULL);
  words_[last] |= tail;
}

void Bitmap::SetEvery(std::uint32_t period, std::uint32_t length, std::uint32_t begin, std::uint32_t end) {
  Use(PagesOf(begin, end));
  TwoWords pattern = 0;
  for (std::uint32_t at = 0; at < 128; at += period) pattern |= ((TwoWords{1} << length) - 1) << at;
  const std::uint32_t step = 64 % period;
  std::uint32_t phase = (period - begin % 64 % period) % period;
  std::uint64_t wanted = ~0ULL << begin % 64;
  const std::uint32_t last = (end - 1) / 64;
  for (std::uint32_t word = begin / 64; word < last; ++word, wanted = ~0ULL) {
    words_[word] |= static_cast<std::uint64_t>(pattern >> phase % 64) & wanted;
    phase = std::min(phase + step, phase + step - period);
  }
  words_[last] |= static_cast<std::uint64_t>(pattern >> phase) & wanted & ~0ULL >> (63 - (end - 1) % 64);
}

std::uint32_t Bitmap::FindBreak(std::uint32_t period, std::uint32_t begin) const {
  std::uint64_t wanted = ~0ULL << begin % 64;
  std::uint64_t before = begin >= 64 ? word(begin / 64 - 1) : 0;
  for (std::uint32_t index = begin / 64; index < kWords; ++index, wanted = ~0ULL) {
    const std::uint64_t bits = word(index);
    const TwoWords both = TwoWords{bits} << 64 | std::exchange(before, bits);
    const std::uint64_t breaks = (bits ^ static_cast<std::uint64_t>(both >> (64 - period) % 64)) & wanted;
    if (breaks != 0) return index * 64 + std::countr_zero(breaks);
  }
  return kBits;
}

std::uint32_t Bitmap::Find(bool value, std::uint32_t begin, std::uint32_t end) const {
  if (begin >= end) return end;
  const std::uint64_t flip = value ? 0 : ~0ULL;
  std::uint32_t index = begin / 64;
  std::uint64_t bits = (word(index) ^ flip) & ~0ULL << begin % 64;
  while (bits == 0) {
    for (++index; index % kWordsPerStride == 0 && index * 64 < end;) {
      const bool is_used = Uses(index / kWordsPerPage);
      if (is_used ? !IsUniform(&words_[index], flip) : !value) break;
      index += is_used ? kWordsPerStride : kWordsPerPage - index % kWordsPerPage;
    }
    if (index * 64 >= end) return end;
    bits = word(index) ^ flip;
  }
  return std::min(end, index * 64 + std::countr_zero(bits));
}

std::uint32_t Bitmap::count() const {
  std::uint32_t count = 0;
  ForEachWord(used_, 1, [&](std::size_t i) { count += std::popcount(words_[i]); });
  return count;
}

Pages Bitmap::pages() const {
  Pages pages = 0;
  ForEachWord(used_, kWordsPerStride, [&](std::size_t first) {
    if (!IsUniform(&words_[first], 0)) pages |= 1U << first / kWordsPerPage;
  });
  return pages;
}

Bitmap& Bitmap::operator|=(const Bitmap& other) {
  ForEachWord(other.used_ & used_, 1, [&](std::size_t i) { words_[i] |= other.words_[i]; });
  ForEachWord(other.used_ & ~used_, 1, [&](std::size_t i) { words_[i] = other.words_[i]; });
  used_ |= other.used_;
  return *this;
}

Bitmap& Bitmap::operator&=(const Bitmap& other) {
  used_ &= other.used_;
  ForEachWord(used_, 1, [&](std::size_t i) { words_[i] &= other.words_[i]; });
  return *this;
}

Bitmap& Bitmap::operator-=(const Bitmap& other) {
  ForEachWord(other.used_ & used_, 1, [&](std::size_t i) { words_[i] &= ~other.words_[i]; });
  return *this;
}

void Bitmap::WidenToLines() {
  ForEachWord(used_, 1, [&](std::size_t i) { words_[i] = words_[i] != 0 ? ~0ULL : 0; });
}

void Bitmap::CopyLines(const std::uint8_t* from, std::uint8_t* to) const {
  ForEachWord(used_, kWordsPerStride, [&](std::size_t first) {
    if (IsUniform(&words_[first], 0)) return;
    for (std::size_t i = first; i < first + kWordsPerStride; ++i) {
      if (words_[i] != 0) std::memcpy(to + i * kLineBytes, from + i * kLineBytes, kLineBytes);
    }
  });
}

const Block& ZeroBlock() {
  alignas(kLineBytes) static Block zeros;  // Not const, so that it takes no room in the executable.
  return zeros;
}

}  // namespace tine
