#pragma once

#include <immintrin.h>

#include <cstring>

#include "base/bytes.h"
#include "base/fields.h"
#include "data/workspace/bitmap.h"

namespace tine {

// A set of the bytes of one block, in compact form. A range costs 8 bytes, and so does any regular interleaving;
// scattered words cost a bit each; nothing costs more than a Bitmap. Equal sets have equal codes.
class Mask {
 public:
  Mask() = default;
  explicit Mask(const Bitmap& bitmap);
  static Mask Span(std::uint32_t begin, std::uint32_t end);
  static Mask Full() { return Span(0, Bitmap::kBits); }

  bool empty() const { return code_.empty(); }
  bool full() const { return count() == Bitmap::kBits; }
  std::uint32_t count() const;
  // Whether its runs are too many and too uneven to list.
  bool is_bitmap() const { return grain() != 0; }
  std::size_t code_bytes() const { return code_.size(); }
  // Bounds on the offsets in a mask that is not empty.
  std::uint32_t begin() const;
  std::uint32_t end() const;

  bool Contains(std::uint32_t offset) const;
  bool Overlaps(const Bitmap& bitmap) const { return AnyIs(true, bitmap); }
  bool IsWithin(const Bitmap& bitmap) const { return !AnyIs(false, bitmap); }
  // Quick, and looks at no bitmap. False if they overlap, or if their shapes make it hard to tell.
  bool IsPlainlyApartFrom(const Mask& other) const;
  void AddTo(Bitmap& bitmap) const;
  Bitmap ToBitmap() const;
  // Calls `visit(begin, length, stride, runs)` for each row of like runs, in order. One run alone has no stride.
  void ForEachRuns(auto visit) const {
    if (!is_bitmap()) {
      for (std::size_t i = 0; i < stripe_count(); ++i) {
        const Stripe stripe = StripeAt(i);
        visit(stripe.begin, stripe.length(), stripe.runs() > 1 ? stripe.stride : 0, stripe.runs());
      }
      return;
    }
    const Bitmap bitmap = ToBitmap();
    for (std::uint32_t at = bitmap.Find(true), stop = 0; at < Bitmap::kBits; at = bitmap.Find(true, stop)) {
      stop = bitmap.Find(false, at);
      visit(at, stop - at, 0, 1);
    }
  }

  // These move the bytes in the set, and no others. `packed` holds count() bytes, in address order.
  void Pack(const Block& from, MutableByteView packed) const;
  void Unpack(ByteView packed, Block& to) const;
  void Copy(const Block& from, Block& to) const;

  bool operator==(const Mask&) const = default;
  TINE_FIELDS(code_)
  bool Valid() const;

 private:
  // Runs of one length at one distance.
  struct Stripe {
    std::uint16_t begin;
    std::uint16_t length_less_one;
    std::uint16_t stride;
    std::uint16_t runs_less_one;

    std::uint32_t length() const { return length_less_one + 1U; }
    std::uint32_t runs() const { return runs_less_one + 1U; }
    std::uint64_t end() const { return begin + std::uint64_t{stride} * runs_less_one + length(); }
    // It has many runs to a word of a bitmap, so is better handled by the word than by the run.
    bool is_fine() const { return stride <= 64 && runs() >= 8; }
    bool IsPlainlyApartFrom(const Stripe& other) const;
    // Calls `move(offset, packed_offset, size)` for each run from that one on. Its own bytes are packed from `used` on.
    void MoveRuns(std::size_t first_run, std::size_t used, auto move) const;
  };
  static constexpr std::size_t kBitmapBytes = Bitmap::kBits / 8;

  // How many bytes each bit stands for, if the code is a bitmap; otherwise 0.
  std::uint32_t grain() const { return code_.size() % sizeof(Stripe) == 1 ? code_.back() : 0; }
  // Makes the code a bitmap of that grain, unless that would be longer or could not describe the set.
  bool TryBitmap(const Bitmap& bitmap, std::uint32_t grain);
  static std::uint64_t FirstOfEach(std::uint32_t grain) { return ~0ULL / ((1U << grain) - 1); }
  std::size_t stripe_count() const { return code_.size() / sizeof(Stripe); }
  Stripe StripeAt(std::size_t index) const {
    Stripe stripe{};
    std::memcpy(&stripe, &code_[index * sizeof stripe], sizeof stripe);
    return stripe;
  }
  // Calls `visit(index, word)` for each word of the Bitmap, if the code is a bitmap.
  void ForEachWord(auto visit) const {
    const std::uint32_t each = grain();
    const std::uint64_t firsts = FirstOfEach(each);
    const std::size_t step = 8 / each;
    const std::uint8_t* code = code_.data();
    for (std::size_t index = 0; index < Bitmap::kWords; ++index, code += step) {
      std::uint64_t bits = 0;
      if (each == 1) {
        std::memcpy(&bits, code, 8);
      } else {
        std::memcpy(&bits, code, 2);  // At most one byte too many, and the grain follows the last.
        bits = _pdep_u64(bits, firsts) * ((1U << each) - 1);
      }
      visit(index, bits);
    }
  }
  void Add(const Stripe& stripe);
  // Calls `visit(stripe, bytes_before_it)`.
  void ForEachStripe(auto visit) const;
  bool AnyIs(bool value, const Bitmap& bitmap) const;

  // The shortest of: stripes in order; or a bit for every 8, 4 or 1 bytes, and then that number. Little-endian.
  Bytes code_;
};

}  // namespace tine
