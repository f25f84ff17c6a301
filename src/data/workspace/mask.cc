#include "data/workspace/mask.h"

#include <algorithm>
#include <bit>
#include <optional>

namespace tine {
namespace {

constexpr std::array<std::uint32_t, 3> kGrains = {8, 4, 1};

}  // namespace

Mask::Mask(const Bitmap& bitmap) {
  std::array<Stripe, kBitmapBytes / sizeof(Stripe) + 2> stripes;
  std::size_t count = 0;
  std::optional<Stripe> open;
  std::uint32_t last_begin = 0;
  for (std::uint32_t at = bitmap.Find(true); at < Bitmap::kBits && count * sizeof(Stripe) <= kBitmapBytes;) {
    std::uint32_t stop = bitmap.Find(false, at);
    if (open && open->length() == stop - at && (open->runs() == 1 || open->stride == at - last_begin)) {
      open->stride = static_cast<std::uint16_t>(at - last_begin);
      ++open->runs_less_one;
      if (open->is_fine() && stop < Bitmap::kBits) {
        const std::uint32_t more = (bitmap.FindBreak(open->stride, stop) - 1 - stop) / open->stride;
        open->runs_less_one += more;
        at += more * open->stride;
        stop += more * open->stride;
      }
    } else {
      if (open) stripes[count++] = *open;
      open = Stripe{static_cast<std::uint16_t>(at), static_cast<std::uint16_t>(stop - at - 1), 0, 0};
    }
    last_begin = at;
    at = bitmap.Find(true, stop);
  }
  if (!open) return;
  stripes[count++] = *open;
  code_ = ToBytes(BytesOf(stripes).first(count * sizeof(Stripe)));
  for (const std::uint32_t grain : kGrains) {
    if (TryBitmap(bitmap, grain)) return;
  }
}

bool Mask::TryBitmap(const Bitmap& bitmap, std::uint32_t grain) {
  if (code_.size() <= kBitmapBytes / grain) return false;
  const std::uint64_t firsts = FirstOfEach(grain);
  const auto is_whole = [&](std::uint64_t word) { return (word & firsts) * ((1U << grain) - 1) == word; };
  for (std::uint32_t i = 0; i < Bitmap::kWords; ++i) {
    if (!is_whole(bitmap.word(i))) return false;
  }
  // Each store runs on into the next word's place.
  Bytes code(kBitmapBytes / grain + sizeof(std::uint64_t));
  for (std::size_t i = 0, step = 8 / grain; i < Bitmap::kWords; ++i) {
    const std::uint64_t bits = grain == 1 ? bitmap.word(i) : _pext_u64(bitmap.word(i), firsts);
    std::memcpy(&code[i * step], &bits, sizeof bits);
  }
  code.resize(kBitmapBytes / grain + 1);
  code.back() = grain;
  code_ = std::move(code);
  return true;
}

Mask Mask::Span(std::uint32_t begin, std::uint32_t end) {
  Mask mask;
  if (begin < end) mask.Add({static_cast<std::uint16_t>(begin), static_cast<std::uint16_t>(end - begin - 1), 0, 0});
  return mask;
}

void Mask::Add(const Stripe& stripe) { Append(code_, BytesOf(stripe)); }

std::uint32_t Mask::count() const {
  std::uint32_t count = 0;
  if (is_bitmap()) {
    for (std::uint64_t at = 0, bits = 0; at + sizeof bits < code_.size(); at += sizeof bits) {
      std::memcpy(&bits, &code_[at], sizeof bits);
      count += std::popcount(bits);
    }
    return count * grain();
  }
  for (std::size_t i = 0; i < stripe_count(); ++i) count += StripeAt(i).length() * StripeAt(i).runs();
  return count;
}

std::uint32_t Mask::begin() const { return is_bitmap() ? 0 : StripeAt(0).begin; }

std::uint32_t Mask::end() const {
  return is_bitmap() ? Bitmap::kBits : static_cast<std::uint32_t>(StripeAt(stripe_count() - 1).end());
}

bool Mask::Contains(std::uint32_t offset) const {
  return !empty() && begin() <= offset && offset < end() && ToBitmap().Test(offset);
}

bool Mask::AnyIs(bool value, const Bitmap& bitmap) const {
  const auto by_words = [&] {
    Bitmap mine = ToBitmap();
    return !(value ? mine &= bitmap : mine -= bitmap).empty();
  };
  if (is_bitmap()) return by_words();
  for (std::size_t i = 0; i < stripe_count(); ++i) {
    const Stripe stripe = StripeAt(i);
    for (std::uint32_t run = 0, at = stripe.begin; run < stripe.runs(); ++run, at += stripe.stride) {
      if (bitmap.Find(value, at, at + stripe.length()) < at + stripe.length()) return true;
      if (stripe.is_fine()) return by_words();
    }
  }
  return false;
}

bool Mask::Stripe::IsPlainlyApartFrom(const Stripe& other) const {
  if (end() <= other.begin || other.end() <= begin) return true;
  if (runs() == 1) return other.runs() > 1 && other.IsPlainlyApartFrom(*this);
  if (other.runs() > 1 && other.stride != stride) return false;
  const std::uint32_t phase = (other.begin % stride + stride - begin % stride) % stride;
  return phase >= length() && phase + other.length() <= stride;
}

bool Mask::IsPlainlyApartFrom(const Mask& other) const {
  constexpr std::size_t kMostPairs = 64;
  if (empty() || other.empty() || end() <= other.begin() || other.end() <= begin()) return true;
  if (is_bitmap() || other.is_bitmap() || stripe_count() * other.stripe_count() > kMostPairs) return false;
  for (std::size_t i = 0; i < stripe_count(); ++i) {
    for (std::size_t k = 0; k < other.stripe_count(); ++k) {
      if (!StripeAt(i).IsPlainlyApartFrom(other.StripeAt(k))) return false;
    }
  }
  return true;
}

void Mask::AddTo(Bitmap& bitmap) const {
  if (is_bitmap()) {
    return ForEachWord([&words = bitmap.words()](std::size_t index, std::uint64_t word) { words[index] |= word; });
  }
  for (std::size_t i = 0; i < stripe_count(); ++i) {
    const Stripe stripe = StripeAt(i);
    if (stripe.is_fine()) {
      bitmap.SetEvery(stripe.stride, stripe.length(), stripe.begin, stripe.end());
      continue;
    }
    for (std::uint32_t run = 0, at = stripe.begin; run < stripe.runs(); ++run, at += stripe.stride) {
      bitmap.Set(at, at + stripe.length());
    }
  }
}

Bitmap Mask::ToBitmap() const {
  Bitmap bitmap;
  AddTo(bitmap);
  return bitmap;
}

bool Mask::Valid() const {
  if (is_bitmap()) return std::ranges::count(kGrains, grain()) > 0 && code_.size() == kBitmapBytes / grain() + 1;
  if (code_.size() > kBitmapBytes || code_.size() % sizeof(Stripe) != 0) return false;
  std::uint64_t end = 0;
  for (std::size_t i = 0; i < stripe_count(); ++i) {
    const Stripe stripe = StripeAt(i);
    if (stripe.begin < end || (stripe.runs() > 1 && stripe.stride <= stripe.length())) return false;
    end = stripe.end();
  }
  return end <= Bitmap::kBits;
}

}  // namespace tine
