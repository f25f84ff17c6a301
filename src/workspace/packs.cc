#include "workspace/packs.h"

#include <algorithm>

namespace tine {
namespace {

// So a reader of one block may fetch this many times what it needs.
constexpr std::uint32_t kBlocksPerPack = 8;
constexpr std::uint32_t kRecipesPerPack = 32;
constexpr std::size_t kMostBytesOfPackedRecipe = 1024;

bool IsPackable(const Edit& edit, const TaskId& task) {
  if (edit.bytes.ref() != nullptr && edit.bytes.ref()->origin != task) return false;
  const std::size_t size = edit.value_bytes();
  return Payload::kMostInlineBytes < size && size <= kMostBytesOfPackedEdit;
}

Result<> PutInOnePack(std::span<Edit* const> edits, TaskBlobs& blobs) {
  Bytes pack;
  for (const Edit* edit : edits) Append(pack, TRY(edit->bytes.Read(blobs)).bytes());
  Slice slice{TRY(blobs.Make(pack)), {.pack_bytes = static_cast<std::uint32_t>(pack.size())}};
  for (Edit* edit : edits) {
    slice.portion.begin = slice.portion.end;
    slice.portion.end += edit->value_bytes();
    edit->bytes = edits.size() == 1 ? Payload{slice.pack} : Payload{slice};
  }
  return {};
}

}  // namespace

Result<> PutInPacks(std::span<Edit> edits, TaskBlobs& blobs) {
  const auto pack_of = [](const Edit& edit) { return std::to_underlying(edit.block) / kBlocksPerPack; };
  std::vector<Edit*> together;
  for (Edit& edit : edits) {
    if (!IsPackable(edit, blobs.task())) continue;
    if (!together.empty() && pack_of(*together.front()) != pack_of(edit)) {
      TRY(PutInOnePack(std::exchange(together, {}), blobs));
    }
    together.push_back(&edit);
  }
  return together.empty() ? Result<>() : PutInOnePack(together, blobs);
}

Result<> LeafMaker::Add(BlockIndex block, const Recipe& recipe) {
  Leaf& leaf = leaves_.emplace_hint(leaves_.end(), block, recipe.base)->second;
  if (recipe.edits.empty()) return {};
  leaf = {.is_recipe = true};
  const Bytes encoded = Encode(recipe);
  const auto is_sliced = [](const Edit& edit) { return std::holds_alternative<Slice>(edit.bytes.value); };
  if (encoded.size() > kMostBytesOfPackedRecipe || std::ranges::none_of(recipe.edits, is_sliced)) {
    leaf.ref = TRY(blobs_.Make(encoded));
    return {};
  }
  const auto pack_of = [](BlockIndex index) { return std::to_underlying(index) / kRecipesPerPack; };
  if (!packed_.empty() && pack_of(packed_.front()) != pack_of(block)) TRY(ClosePack());
  leaf.portion.emplace().begin = pack_.size();
  Append(pack_, encoded);
  leaf.portion->end = pack_.size();
  packed_.push_back(block);
  return {};
}

Result<> LeafMaker::ClosePack() {
  const Ref pack = TRY(blobs_.Make(pack_));
  for (const BlockIndex block : std::exchange(packed_, {})) {
    leaves_.at(block).ref = pack;
    leaves_.at(block).portion->pack_bytes = pack_.size();
  }
  pack_.clear();
  return {};
}

Result<std::map<BlockIndex, Leaf>> LeafMaker::Finish() && {
  if (!packed_.empty()) TRY(ClosePack());
  return std::move(leaves_);
}

}  // namespace tine
