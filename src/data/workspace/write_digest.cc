#include "data/workspace/write_digest.h"

#include <immintrin.h>

#include <bit>
#include <cstring>

namespace tine {
namespace {

constexpr std::uint32_t kLineBytes = WrittenLine::kBytes;
constexpr std::uint32_t kMostListedLines = Bitmap::kWords / 2;  // Part of the rules, and not for tuning.

// The block's index; then for each line its offset, its mask, and the bytes in that.
class ListedLines {
 public:
  explicit ListedLines(BlockIndex block) { Put(block); }

  void Add(std::uint32_t offset, std::uint64_t mask, const std::uint8_t* bytes) {
    if (mask == 0 || ++lines_ > kMostListedLines) return;
    Put(static_cast<std::uint16_t>(offset));
    Put(mask);
    for (; mask != 0; mask >>= 8, bytes += 8) {
      std::uint64_t word = 0;
      std::memcpy(&word, bytes, sizeof word);
      Put(_pext_u64(word, _pdep_u64(mask, 0x0101'0101'0101'0101) * 0xff), std::popcount(mask & 0xff));
    }
  }

  bool are_too_many() const { return lines_ > kMostListedLines; }
  Hash Finish() const { return lines_ == 0 ? Hash() : HashBytes(ByteView(text_).first(size_bytes_)); }

 private:
  template <class T>
  void Put(T value, std::size_t used_bytes = sizeof(T)) {
    std::memcpy(&text_[size_bytes_], &value, sizeof value);
    size_bytes_ += used_bytes;
  }

  std::uint32_t lines_ = 0;
  std::size_t size_bytes_ = 0;
  std::array<std::uint8_t, kMostListedLines*(kLineBytes + 10) + 16> text_;
};

Hash DigestOfBlock(BlockIndex block, const Block& contents, const Edit* edit) {
  const Ref* ref = edit != nullptr && edit->value_bytes() == kBlockBytes ? edit->bytes.ref() : nullptr;
  if (ref != nullptr) return HashValues("block", std::to_underlying(block), ref->hash);
  const bool is_zero = &contents == &ZeroBlock() || std::memcmp(contents.data(), ZeroBlock().data(), kBlockBytes) == 0;
  return HashValues("block", std::to_underlying(block), is_zero ? Hash() : HashBytes(contents));
}

void ForEachLine(const Bitmap& bitmap, auto visit) {
  constexpr std::uint32_t kLinesPerPage = kPageBytes / kLineBytes;
  for (Pages rest = bitmap.pages(); rest != 0; rest &= rest - 1) {
    const std::uint32_t first = std::countr_zero(rest) * kLinesPerPage;
    for (std::uint32_t line = first; line < first + kLinesPerPage; ++line) visit(line * kLineBytes, bitmap.word(line));
  }
}

}  // namespace

Hash DigestOfWrites(BlockIndex block, const Bitmap& written, const Block& contents, const Edit* edit) {
  std::uint32_t count = 0;
  ForEachLine(written, [&](std::uint32_t /*offset*/, std::uint64_t mask) { count += mask != 0 ? 1 : 0; });
  if (count > kMostListedLines) return DigestOfBlock(block, contents, edit);
  ListedLines listed(block);
  ForEachLine(written, [&](std::uint32_t offset, std::uint64_t mask) { listed.Add(offset, mask, &contents[offset]); });
  return listed.Finish();
}

Hash DigestOfWrites(BlockIndex block, std::span<const WrittenLine> lines, const RangeSet* wanted,
                    const Block& contents) {
  if (wanted != nullptr && !wanted->Touches(block)) return {};
  const bool wants_all = wanted == nullptr || wanted->Contains(RangeOf(block));
  ListedLines listed(block);
  for (const WrittenLine& line : lines) {
    const std::uint64_t mask = wants_all ? ~0ULL : wanted->InLine(StartOf(block) + line.offset);
    listed.Add(line.offset, (line.stored | line.changed) & mask, line.bytes.data());
  }
  return listed.are_too_many() ? DigestOfBlock(block, contents, nullptr) : listed.Finish();
}

void DigestSum::Add(const Hash& digest) {
  const auto added = std::bit_cast<decltype(words)>(digest.bytes);
  for (std::size_t i = 0; i < words.size(); ++i) words[i] += added[i];
}

Hash DigestSum::After(const Hash& earlier) const {
  const Hash sum{std::bit_cast<decltype(Hash::bytes)>(words)};
  return sum.empty() ? earlier : ChainDigest(earlier, sum);
}

}  // namespace tine
