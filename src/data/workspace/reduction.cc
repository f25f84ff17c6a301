#include "data/workspace/reduction.h"

#include <algorithm>

#include "base/memory/account.h"
#include "data/workspace/contributions.h"

namespace tine {
namespace {

constexpr std::uint64_t kLargestElementBytes = 8;
constexpr std::size_t kBundlesAhead = 1024;

// Calls `visit(reducer, elements)` for each reducer's part of `range`, as it is in `contents`, that range's block.
void ForEachPart(std::span<const Reducer> reducers, Range range, Block& contents, auto visit) {
  auto reducer = std::ranges::upper_bound(reducers, range.begin, {}, [](const Reducer& r) { return r.place.end; });
  for (; reducer != reducers.end() && reducer->place.begin < range.end; ++reducer) {
    const Range part = reducer->place.Intersect(range);
    if (!part.empty()) visit(*reducer, MutableByteView(contents).subspan(part.begin % kBlockBytes, part.size()));
  }
}

void FillWithIdentities(std::span<const Reducer> reducers, Range range, Block& contents) {
  ForEachPart(reducers, range, contents,
              [](const Reducer& reducer, MutableByteView elements) { reducer.FillWithIdentity(elements); });
}

}  // namespace

Range ToWholeElements(Range range) {
  return {range.begin / kLargestElementBytes * kLargestElementBytes,
          (range.end + kLargestElementBytes - 1) / kLargestElementBytes * kLargestElementBytes};
}

Result<Ref> WithIdentities(Workspace parent, std::span<const Reducer> reducers) {
  if (reducers.empty()) return parent.TakeSnapshot();
  Block contents{};
  for (const Reducer& reducer : reducers) {
    for (BlockIndex block = reducer.place.first_block(); block < reducer.place.end_block(); ++block) {
      TRY(MakeRoom());
      const auto [begin, end] = reducer.place.OffsetsIn(block);
      reducer.FillWithIdentity(MutableByteView(contents).subspan(begin, end - begin));
      TRY(parent.Apply(TRY(Edit::Of(block, Mask::Span(begin, end), contents, parent.blobs()))));
    }
  }
  return parent.TakeSnapshot();
}

Reduction::Reduction(std::span<const Reducer> reducers, BlobSource& source)
    : Reduction(reducers, source, [reducers](BlockIndex block, Block& out) -> Result<> {
        out.fill(0);
        FillWithIdentities(reducers, RangeOf(block), out);
        return {};
      }) {}

Result<> Reduction::AddFloating(std::span<const Edit> edits) {
  // Even where the child left the identity, since -0.0 + 0.0 is 0.0.
  for (const Reducer& reducer : reducers_) {
    if (!reducer.is_floating()) continue;
    for (BlockIndex block = reducer.place.first_block(); block < reducer.place.end_block(); ++block) {
      const std::span<const Edit> edit = EditsIn(edits, RangeOf(block));
      TRY(Combine(/*floating=*/true, reducer.place.Intersect(RangeOf(block)), edit.empty() ? nullptr : &edit.front()));
    }
  }
  return {};
}

Result<> Reduction::AddIntegers(std::span<const Edit> edits) {
  for (const Edit& edit : edits) TRY(Combine(/*floating=*/false, ToWholeElements(edit.extent()), &edit));
  return {};
}

Result<std::vector<Hash>> Reduction::AddBundles(std::span<const Ref> bundles) {
  std::vector<Hash> read;
  for (std::size_t i = 0; i < bundles.size(); ++i) {
    if (i % kBundlesAhead == 0) source_.Prefetch(bundles.subspan(i, std::min(kBundlesAhead, bundles.size() - i)));
    const std::vector<Edit> edits = TRY(OpenBundle(source_, bundles[i]));
    const std::vector<Ref> values = RefsOf(edits);
    source_.Prefetch(values);
    TRY(AddIntegers(edits));
    read.push_back(bundles[i].hash);
    std::ranges::transform(values, std::back_inserter(read), &Ref::hash);
  }
  return read;
}

Result<> Reduction::Combine(bool floating, Range range, const Edit* edit) {
  TRY(MakeRoom());
  std::unique_ptr<Block>& total = totals_[range.first_block()];
  if (!total) {
    total = std::make_unique_for_overwrite<Block>();
    TRY(start_(range.first_block(), *total));
  }
  alignas(64) Block child;
  FillWithIdentities(reducers_, range, child);
  if (edit != nullptr) TRY(edit->ApplyTo(child, source_));
  ForEachPart(reducers_, range, child, [&](const Reducer& reducer, MutableByteView elements) {
    if (reducer.is_floating() != floating) return;
    reducer.Combine(MutableByteView(*total).subspan(elements.data() - child.data(), elements.size()), elements);
  });
  return {};
}

Result<> Reduction::ForEachChange(const std::function<Result<>(BlockIndex, Mask, const Block&)>& visit) const {
  const RangeSet places = PlacesOf(reducers_);
  Block values;
  for (const auto& [block, total] : totals_) {
    TRY(start_(block, values));
    const Bitmap place = places.In(block);
    Mask changed(Bitmap::OfDifferences(values.data(), total->data(), place.pages()) &= place);
    if (changed.empty()) continue;
    // An edit may carry the whole block, and the rest of `total` is as it was whenever its first contribution came.
    changed.Copy(*total, values);
    TRY(visit(block, std::move(changed), values));
  }
  return {};
}

}  // namespace tine
