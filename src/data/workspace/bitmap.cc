#include "data/workspace/bitmap.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace tine {
namespace {

using TwoWords = unsigned __int128;

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kWordsPerPage = kPageBytes / 64;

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

// One bit for each byte that is not zero, of the block that `load(offset)` gives 32 bytes at a time.
void CollectNonZero(std::array<std::uint64_t, Bitmap::kWords>& words, Pages pages, auto load) {
  const auto bits = [](__m256i bytes) -> std::uint64_t {
    return ~static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_setzero_si256())));
  };
  for (; pages != 0; pages &= pages - 1) {
    const std::size_t first = std::countr_zero(pages) * kWordsPerPage;
    for (std::size_t word = first; word < first + kWordsPerPage; word += 2) {
      const std::size_t at = word * kLineBytes;
      const __m256i a = load(at);
      const __m256i b = load(at + 32);
      const __m256i c = load(at + 64);
      const __m256i d = load(at + 96);
      const __m256i any = a | b | c | d;
      if (_mm256_testz_si256(any, any) != 0) continue;  // Most of most blocks.
      words[word] = bits(a) | bits(b) << 32;
      words[word + 1] = bits(c) | bits(d) << 32;
    }
  }
}

}  // namespace

Bitmap Bitmap::OfDifferences(const std::uint8_t* a, const std::uint8_t* b, Pages pages) {
  Bitmap bitmap;
  CollectNonZero(bitmap.words_, pages, [&](std::size_t at) { return Load(a + at) ^ Load(b + at); });
  return bitmap;
}

Bitmap Bitmap::OfNonZero(const std::uint8_t* bytes, Pages pages) {
  Bitmap bitmap;
  CollectNonZero(bitmap.words_, pages, [&](std::size_t at) { return Load(bytes + at); });
  return bitmap;
}

void Bitmap::Set(std::uint32_t begin, std::uint32_t end) {
  if (begin >= end) return;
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
  for (std::uint32_t word = begin / 64; word < kWords; ++word, wanted = ~0ULL) {
    const TwoWords both = TwoWords{words_[word]} << 64 | (word > 0 ? words_[word - 1] : 0);
    const std::uint64_t breaks = (words_[word] ^ static_cast<std::uint64_t>(both >> (64 - period) % 64)) & wanted;
    if (breaks != 0) return word * 64 + std::countr_zero(breaks);
  }
  return kBits;
}

std::uint32_t Bitmap::Find(bool value, std::uint32_t begin, std::uint32_t end) const {
  if (begin >= end) return end;
  const std::uint64_t flip = value ? 0 : ~0ULL;
  std::uint32_t word = begin / 64;
  std::uint64_t bits = (words_[word] ^ flip) & ~0ULL << begin % 64;
  while (bits == 0) {
    ++word;
    while (word % kWordsPerStride == 0 && word * 64 < end && IsUniform(&words_[word], flip)) word += kWordsPerStride;
    if (word * 64 >= end) return end;
    bits = words_[word] ^ flip;
  }
  return std::min(end, word * 64 + std::countr_zero(bits));
}

std::uint32_t Bitmap::count() const {
  std::uint32_t count = 0;
  for (const std::uint64_t word : words_) count += std::popcount(word);
  return count;
}

Pages Bitmap::pages() const {
  Pages pages = 0;
  for (std::uint32_t word = 0; word < kWords; word += kWordsPerStride) {
    if (!IsUniform(&words_[word], 0)) pages |= 1U << word / kWordsPerPage;
  }
  return pages;
}

Bitmap& Bitmap::operator|=(const Bitmap& other) {
  for (std::size_t i = 0; i < kWords; ++i) words_[i] |= other.words_[i];
  return *this;
}

Bitmap& Bitmap::operator&=(const Bitmap& other) {
  for (std::size_t i = 0; i < kWords; ++i) words_[i] &= other.words_[i];
  return *this;
}

Bitmap& Bitmap::operator-=(const Bitmap& other) {
  for (std::size_t i = 0; i < kWords; ++i) words_[i] &= ~other.words_[i];
  return *this;
}

void Bitmap::CopyLines(const std::uint8_t* from, std::uint8_t* to) const {
  for (std::size_t first = 0; first < kWords; first += kWordsPerStride) {
    if (IsUniform(&words_[first], 0)) continue;
    for (std::size_t i = first; i < first + kWordsPerStride; ++i) {
      if (words_[i] != 0) std::memcpy(to + i * kLineBytes, from + i * kLineBytes, kLineBytes);
    }
  }
}

const Block& ZeroBlock() {
  alignas(kLineBytes) static Block zeros;  // Not const, so that it takes no room in the executable.
  return zeros;
}

}  // namespace tine
