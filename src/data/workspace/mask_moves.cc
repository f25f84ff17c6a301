// The parts of Mask that move a block's bytes. They are the inner loops of every merge.
#include <immintrin.h>

#include <bit>
#include <utility>

#include "data/workspace/mask.h"

namespace tine {
namespace {

constexpr std::size_t kLineBytes = 64;

// For each set of eight bytes, a shuffle: its byte i says which source byte goes to place i, or has its top bit set.
using Shuffles = std::array<std::array<std::uint8_t, 8>, 256>;

constexpr Shuffles MakeShuffles(bool packing) {
  Shuffles shuffles{};
  for (std::size_t set = 0; set < shuffles.size(); ++set) {
    shuffles[set].fill(0x80);
    for (std::uint8_t place = 0, packed = 0; place < 8; ++place) {
      if ((set >> place & 1) == 0) continue;
      shuffles[set][packing ? packed : place] = packing ? place : packed;
      ++packed;
    }
  }
  return shuffles;
}

constexpr Shuffles kPacking = MakeShuffles(/*packing=*/true);
constexpr Shuffles kUnpacking = MakeShuffles(/*packing=*/false);

// Moves the bytes of one line that `word` names: `move_eight(offset, packed_offset, set)` may touch eight packed bytes,
// so near their end `move_one(offset, packed_offset)` is used. Advances `used`, the packed offset.
void MoveLine(std::uint64_t word, std::size_t at, std::size_t& used, std::size_t packed_bytes, auto move_eight,
              auto move_one) {
  if (word == 0) return;
  if (used + kLineBytes > packed_bytes) {
    for (; word != 0; word &= word - 1) move_one(at + std::countr_zero(word), used++);
    return;
  }
#pragma unroll
  for (std::size_t i = 0; i < kLineBytes; i += 8) {
    const auto set = static_cast<std::uint8_t>(word >> i);
    move_eight(at + i, used, set);
    used += std::popcount(set);
  }
}

// Unpacks the first runs of a stripe whose period divides a vector, so that one shuffle serves for all. Returns how
// many.
std::size_t UnpackByVectors(ByteView packed, std::size_t begin, std::size_t length, std::size_t stride,
                            std::size_t runs, Block& block) {
  constexpr std::size_t kLoadedBytes = sizeof(__m128i);
  if (sizeof(__m256i) % stride != 0 || 2 * length > stride) return 0;
  const std::size_t lead = std::min(begin % stride, stride - length);  // Keeps the stores aligned, as a rule.
  std::uint8_t* const to = &block[begin - lead];
  alignas(__m256i) std::array<std::uint8_t, sizeof(__m256i)> places{};
  for (std::size_t i = 0; i < places.size(); ++i) {
    const std::size_t in_run = i % stride - lead;
    places[i] = in_run < length ? i / stride * length + in_run : 0x80;
  }
  const __m256i shuffle = _mm256_load_si256(reinterpret_cast<const __m256i*>(places.data()));

  const std::size_t runs_each = places.size() / stride;
  const std::size_t safe_runs = runs - std::min(runs, kLoadedBytes);  // Neither a load nor a store passes the last run.
  std::size_t run = 0;
#pragma clang loop unroll_count(4)
  for (; run < safe_runs; run += runs_each) {
    const __m256i values =
        _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&packed[run * length])));
    auto* out = reinterpret_cast<__m256i*>(&to[run * stride]);
    _mm256_storeu_si256(out,
                        _mm256_blendv_epi8(_mm256_shuffle_epi8(values, shuffle), _mm256_loadu_si256(out), shuffle));
  }
  return run;
}

template <std::size_t kSize>
using Size = std::integral_constant<std::size_t, kSize>;

}  // namespace

void Mask::Stripe::MoveRuns(std::size_t first_run, std::size_t used, auto move) const {
  const auto move_all = [&, at = std::size_t{begin}, step = std::size_t{stride}, count = runs()](auto size) {
#pragma clang loop unroll_count(4) vectorize(disable)
    for (std::size_t run = first_run; run < count; ++run) move(at + run * step, used + run * size, size);
  };
  switch (length()) {
    case 1:
      return move_all(Size<1>());
    case 2:
      return move_all(Size<2>());
    case 4:
      return move_all(Size<4>());
    case 8:
      return move_all(Size<8>());
    default:
      return move_all(std::size_t{length()});
  }
}

void Mask::ForEachStripe(auto visit) const {
  for (std::size_t i = 0, used = 0; i < stripe_count(); ++i) {
    const Stripe stripe = StripeAt(i);
    visit(stripe, used);
    used += std::size_t{stripe.runs()} * stripe.length();
  }
}

void Mask::Pack(const Block& from, MutableByteView packed) const {
  const auto move = [in = from.data(), out = packed.data()](std::size_t at, std::size_t used, std::size_t size = 1) {
    std::memcpy(out + used, in + at, size);
  };
  if (!is_bitmap()) {
    return ForEachStripe([&](const Stripe& stripe, std::size_t used) { stripe.MoveRuns(0, used, move); });
  }
  const auto move_eight = [in = from.data(), out = packed.data()](std::size_t at, std::size_t used, std::uint8_t set) {
    _mm_storeu_si64(out + used, _mm_shuffle_epi8(_mm_loadu_si64(in + at), _mm_loadu_si64(&kPacking[set])));
  };
  std::size_t used = 0;
  ForEachWord([&](std::size_t line, std::uint64_t word) {
    MoveLine(word, line * kLineBytes, used, packed.size(), move_eight, move);
  });
}

void Mask::Unpack(ByteView packed, Block& to) const {
  // A part is cold, and too short for the processor to get ahead of the loop by itself.
  for (std::size_t at = 0; at < packed.size(); at += kLineBytes) _mm_prefetch(&packed[at], _MM_HINT_T1);
  const auto move = [in = packed.data(), out = to.data()](std::size_t at, std::size_t used, std::size_t size = 1) {
    std::memcpy(out + at, in + used, size);
  };
  if (!is_bitmap()) {
    return ForEachStripe([&](const Stripe& stripe, std::size_t used) {
      const std::size_t done = !stripe.is_fine() ? 0
                                                 : UnpackByVectors(packed.subspan(used), stripe.begin, stripe.length(),
                                                                   stripe.stride, stripe.runs(), to);
      stripe.MoveRuns(done, used, move);
    });
  }
  const auto move_eight = [in = packed.data(), out = to.data()](std::size_t at, std::size_t used, std::uint8_t set) {
    const __m128i shuffle = _mm_loadu_si64(&kUnpacking[set]);
    const __m128i values = _mm_shuffle_epi8(_mm_loadu_si64(in + used), shuffle);
    _mm_storeu_si64(out + at, _mm_blendv_epi8(values, _mm_loadu_si64(out + at), shuffle));
  };
  std::size_t used = 0;
  ForEachWord([&](std::size_t line, std::uint64_t word) {
    MoveLine(word, line * kLineBytes, used, packed.size(), move_eight, move);
  });
}

void Mask::Copy(const Block& from, Block& to) const {
  if (!is_bitmap()) {
    const auto move = [in = from.data(), out = to.data()](std::size_t at, std::size_t /*used*/, std::size_t size) {
      std::memcpy(out + at, in + at, size);
    };
    return ForEachStripe([&](const Stripe& stripe, std::size_t used) { stripe.MoveRuns(0, used, move); });
  }
  // Byte i of a vector looks at bit i of the mask's next four bytes.
  constexpr std::int64_t kEachByte = 0x0101010101010101;
  const __m256i spread = _mm256_setr_epi64x(0, kEachByte, 2 * kEachByte, 3 * kEachByte);
  const __m256i bit = _mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201));
  ForEachWord([&](std::size_t line, std::uint64_t word) {
    for (std::size_t at = line * kLineBytes; word != 0; at += sizeof(__m256i), word >>= sizeof(__m256i)) {
      const __m256i bits = _mm256_shuffle_epi8(_mm256_set1_epi32(static_cast<int>(word)), spread);
      auto* out = reinterpret_cast<__m256i*>(&to[at]);
      const __m256i values = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&from[at]));
      _mm256_storeu_si256(out, _mm256_blendv_epi8(_mm256_loadu_si256(out), values, _mm256_cmpeq_epi8(bits & bit, bit)));
    }
  });
}

}  // namespace tine
