#include "workspace/reduction.h"

#include <algorithm>

namespace tine {

Result<Ref> WithIdentities(Workspace parent, std::span<const Reducer> reducers) {
  Block contents{};
  for (const Reducer& reducer : reducers) {
    for (BlockIndex block = reducer.place.first_block(); block < reducer.place.end_block(); ++block) {
      const auto [begin, end] = reducer.place.OffsetsIn(block);
      reducer.FillWithIdentity(MutableByteView(contents).subspan(begin, end - begin));
      TRY(parent.Apply(TRY(Edit::Of(block, Mask::Span(begin, end), contents, parent.blobs()))));
    }
  }
  return parent.TakeSnapshot();
}

Result<> Reduction::Add(std::span<const Edit> contributions) {
  std::map<BlockIndex, const Edit*> blocks;
  for (const Edit& edit : contributions) blocks.emplace(edit.block, &edit);
  for (const Reducer& reducer : reducers_) {
    if (!reducer.is_floating()) continue;  // Adding the identity is a no-op only for integers: -0.0 + 0.0 is 0.0.
    for (BlockIndex block = reducer.place.first_block(); block < reducer.place.end_block(); ++block) {
      blocks.emplace(block, nullptr);
    }
  }
  for (const auto& [block, contribution] : blocks) TRY(AddBlock(block, contribution));
  return {};
}

Result<> Reduction::AddBlock(BlockIndex block, const Edit* contribution) {
  std::unique_ptr<Total>& total = totals_[block];
  if (!total) {
    total = std::make_unique<Total>();
    TRY(parent_.Read(block, total->values));
  }

  Range written;  // Widened to whole elements of any size.
  if (contribution != nullptr) {
    written = {StartOf(block) + contribution->mask.begin() / 8 * 8,
               StartOf(block) + (contribution->mask.end() + 7) / 8 * 8};
  }
  const auto for_each_part = [&](auto visit) {
    for (const Reducer& reducer : reducers_) {
      const Range part = reducer.place.Intersect(reducer.is_floating() ? RangeOf(block) : written);
      if (!part.empty()) visit(reducer, static_cast<std::uint32_t>(part.begin - StartOf(block)), part.size());
    }
  };

  Block child;
  for_each_part([&](const Reducer& reducer, std::uint32_t offset, std::size_t size) {
    reducer.FillWithIdentity({&child[offset], size});
  });
  if (contribution != nullptr) TRY(contribution->ApplyTo(child, parent_.blobs()));
  for_each_part([&](const Reducer& reducer, std::uint32_t offset, std::size_t size) {
    reducer.Combine({&total->values[offset], size}, {&child[offset], size});
    total->combined.Set(offset, offset + size);
  });
  return {};
}

Result<std::vector<Edit>> Reduction::Finish() && {
  std::vector<Edit> edits;
  for (const auto& [block, total] : totals_) {
    Mask mask(total->combined);
    if (!mask.empty()) edits.push_back(TRY(Edit::Of(block, std::move(mask), total->values, parent_.blobs())));
  }
  return edits;
}

}  // namespace tine
