#include "execute/task/evicted_marks.h"

#include <algorithm>
#include <cstring>

#include "execute/task/checkpoint_codec.h"

namespace tine {
namespace {

constexpr std::size_t kMostMaskBytesInMemory = 256;

// Whether each byte is 0 or 0xff.
bool ArePlain(ByteView marks) {
  std::uint64_t changes = 0;
  for (std::size_t at = 0; at < marks.size(); at += sizeof changes) {
    std::uint64_t word = 0;
    std::memcpy(&word, &marks[at], sizeof word);
    changes |= word ^ word >> 1;
  }
  return (changes & 0x7f7f'7f7f'7f7f'7f7f) == 0;
}

}  // namespace

const Block& MarkedBlock() {
  static const auto kMarked = [] {
    auto marked = std::make_unique<Block>();
    marked->fill(0xff);
    return marked;
  }();
  return *kMarked;
}

Result<> EvictedMarks::Keep(BlockIndex block, const Bitmap& stored) {
  if (stored.full()) {
    KeepFull(RangeOf(block));
  } else if (Mask mask(stored); mask.code_bytes() > kMostMaskBytesInMemory) {
    Bytes bytes = ToBytes(BytesOf(stored.ToWords()));
    Append(bytes, BytesOf(block));  // So that no other block shares it, and it can be withdrawn.
    masks_.emplace(block, TRY(blobs_.Make(bytes)));
  } else if (!mask.empty()) {
    masks_.emplace(block, std::move(mask));
  }
  return {};
}

void EvictedMarks::KeepFull(Range blocks) { full_.add(IntervalOf(blocks)); }

bool EvictedMarks::IsFull(BlockIndex block) const { return boost::icl::contains(full_, StartOf(block)); }

void EvictedMarks::Narrow(Gap& gap) const {
  gap.AvoidBlocks(masks_);
  gap.Avoid(full_);
}

void EvictedMarks::KeepWildStores(Address address, ByteView marks) {
  if (ArePlain(marks)) return;
  for (std::size_t at = 0; at < marks.size(); at += sizeof(Line)) {
    const ByteView line = marks.subspan(at, sizeof(Line));
    if (!ArePlain(line)) std::ranges::copy(line, wild_lines_[address + at].begin());
  }
}

Result<> EvictedMarks::Restore(BlockIndex block, Block& marks) {
  if (boost::icl::contains(full_, StartOf(block))) marks.fill(0xff);
  if (const auto kept = masks_.find(block); kept != masks_.end()) {
    if (const Ref* ref = std::get_if<Ref>(&kept->second)) {
      const Blob blob = TRY(blobs_.Get(*ref));
      Bitmap stored;
      std::memcpy(stored.words().data(), blob.bytes().data(), sizeof stored.words());
      blobs_.Withdraw(*ref);
      kept->second = Mask(stored);
    }
    std::get<Mask>(kept->second).Copy(MarkedBlock(), marks);
  }
  for (auto at = wild_lines_.lower_bound(StartOf(block)); at != wild_lines_.end() && BlockOf(at->first) == block;
       ++at) {
    std::ranges::copy(at->second, &marks[at->first % kBlockBytes]);
  }
  Forget(RangeOf(block));
  return {};
}

void EvictedMarks::Forget(Range blocks) {
  full_.subtract(IntervalOf(blocks));
  auto at = masks_.lower_bound(blocks.first_block());
  for (; at != masks_.end() && at->first < blocks.end_block(); at = masks_.erase(at)) {
    if (const Ref* ref = std::get_if<Ref>(&at->second)) blobs_.Withdraw(*ref);
  }
  wild_lines_.erase(wild_lines_.lower_bound(blocks.begin), wild_lines_.lower_bound(blocks.end));
}

void EvictedMarks::SaveRest(CheckpointWriter& writer) const {
  std::vector<Range> full;
  for (const auto& blocks : full_) full.push_back(RangeOf(blocks));
  writer.Put(full);
}

bool EvictedMarks::RestoreRest(CheckpointReader& reader) {
  std::vector<Range> full;
  if (!reader.Get(full)) return false;
  for (const Range& blocks : full) KeepFull(blocks);
  return std::ranges::all_of(masks_, [&](const auto& kept) {
    const Ref* ref = std::get_if<Ref>(&kept.second);
    return ref == nullptr ||
           (ref->origin == blobs_.task() && blobs_.Get(*ref).value_or(Blob()).bytes().size() >= sizeof(Bitmap::Words));
  });
}

}  // namespace tine
