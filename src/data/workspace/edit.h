#pragma once

#include <variant>

#include "data/store/blob.h"
#include "data/workspace/mask.h"
#include "data/workspace/range.h"

namespace tine {

struct Leaf;

// A source of blobs that may also keep the blocks that have been merged from them.
class BlockSource : public BlobSource {
 public:
  // Reads the base of a recipe. By itself this keeps nothing, and so merges an overlay again for each block.
  virtual Result<> ReadBase(const Leaf& base, Block& out);
  // False if that is not a recipe whose block is at hand.
  virtual bool CopyIfMerged(const Leaf& /*leaf*/, Block& /*out*/) { return false; }
};

// Where one task reads blobs, and keeps those that it makes.
class TaskBlobs : public BlockSource, public BlobSink {
 public:
  virtual const TaskId& task() const = 0;

  // Whether Get is sure not to wait for another node. It decides only what is prefetched.
  virtual bool IsAtHand(const Ref& /*ref*/) const { return true; }

  // Like Put, for the contents of a block. Where they belong is only a hint.
  virtual Result<Hash> PutBlock(BlockIndex /*block*/, ByteView contents) { return Put(contents); }

  // As PutBlock, and in parallel, for the merged blocks that it has at hand under these keys. Gives nothing for the
  // rest, nor for zeros.
  virtual Result<std::vector<std::optional<Ref>>> FlattenMerged(std::span<const BlockIndex> blocks,
                                                                std::span<const Hash> /*keys*/) {
    return std::vector<std::optional<Ref>>(blocks.size());
  }

  Result<Ref> Make(ByteView bytes) { return Ref{TRY(Put(bytes)), task()}; }
};

// Bytes that travel with their description if they are few, and otherwise stay where they were made.
struct Payload {
  static constexpr std::size_t kMostInlineBytes = 2048;

  std::variant<Bytes, Ref> value;
  TINE_FIELDS(value)
  bool operator==(const Payload&) const = default;

  static Result<Payload> Of(ByteView bytes, TaskBlobs& blobs, std::size_t most_inline_bytes = kMostInlineBytes);
  // The Blob may point into this Payload.
  Result<Blob> Read(BlobSource& source) const;
  // The blob that has them, unless they are inline.
  const Ref* ref() const { return std::get_if<Ref>(&value); }
};

// A change to one block.
struct Edit {
  BlockIndex block{};
  Mask mask;  // Which bytes.
  // Their new values, packed together in address order. Or nothing, for zeros. Or, if they are most of the block, all
  // of the block, which a reader can then map as it is.
  Payload bytes;
  TINE_FIELDS(block, mask, bytes)
  bool Valid() const { return block < BlockOf(abi::kMemoryLimit) && !mask.empty(); }

  // The edit that gives the bytes in `mask` the values that they have in `contents`.
  static Result<Edit> Of(BlockIndex block, Mask mask, const Block& contents, TaskBlobs& blobs,
                         std::size_t most_inline_bytes = Payload::kMostInlineBytes);
  // The same, with its bytes inline however many they are.
  static Edit Inline(BlockIndex block, Mask mask, const Block& contents);
  static bool CarriesWholeBlock(std::uint32_t masked_bytes) { return masked_bytes > kBlockBytes / 2; }
  // The size of its payload, wherever that is.
  std::size_t value_bytes() const;
  // Has all its bytes.
  Range extent() const { return {StartOf(block) + mask.begin(), StartOf(block) + mask.end()}; }
  bool Touches(Range range) const;
  Result<> ApplyTo(Block& contents, BlobSource& source) const;
};

// The bytes of one of a child's edits that no marked code stored. They count as its parent's writes only if they still
// differ at the parent's end.
struct NetChange {
  BlockIndex block{};
  Mask mask;
  TINE_FIELDS(block, mask)
};

// Of edits in block order: those to the blocks of `range`, and whether one has a byte of it.
std::span<const Edit> EditsIn(std::span<const Edit> edits, Range range);
bool Touches(std::span<const Edit> edits, Range range);
// The blobs that hold the bytes of those that are not inline.
std::vector<Ref> RefsOf(std::span<const Edit> edits);

}  // namespace tine
