#include "tools/replay/past_memory.h"

#include <ranges>

#include "data/workspace/reduction.h"

namespace tine {
namespace {

// Whether any of `bytes` is in `unknown`. It takes them out of that.
bool Shows(Bitmap bytes, Bitmap& unknown) {
  unknown -= bytes &= unknown;
  return !bytes.empty();
}

Result<Bitmap> BytesIn(BlockIndex /*block*/, const Edit& edit, BlobSource& /*source*/) { return edit.mask.ToBitmap(); }
Result<Bitmap> BytesIn(BlockIndex block, const Patch& patch, BlobSource& source) {
  return patch.is_closed() ? TRY(patch.Open(source)).In(block) : patch.In(block);
}

const Ref* BlobOf(const Edit& edit) { return edit.bytes.ref(); }
const Ref* BlobOf(const Patch& patch) { return patch.is_inline() ? nullptr : &patch.blob; }

Result<> ApplyTo(BlockIndex /*block*/, Block& out, const Edit& edit, BlobSource& source) {
  return edit.ApplyTo(out, source);
}
Result<> ApplyTo(BlockIndex block, Block& out, const Patch& patch, BlobSource& source) {
  SectionView view{};
  view[PositionOf(block)] = &out;
  return patch.ApplyTo(SectionOf(block), view, source);
}

}  // namespace

Result<std::unique_ptr<PastMemory>> PastMemory::At(PastRun& past, StepNumber step, When when) {
  const TaskId child = TRY(past.saved().StepAt(step)).task;
  std::unique_ptr<PastMemory> memory = TRY(AtStart(past, child.Parent(), TRY(past.EventsThroughJoinOf(child))));
  for (const TaskEvent& event : memory->events_) {
    if (const auto* joined = std::get_if<event::Joined>(&event); joined != nullptr && joined->child == child.number()) {
      memory->join_ = joined;
      if (when == When::kBeforeJoin) break;
    }
    memory->Advance(event);
  }
  return memory;
}

Result<std::unique_ptr<PastMemory>> PastMemory::AtStart(PastRun& past, const TaskId& task,
                                                        std::vector<TaskEvent> events) {
  const TaskSpec spec = TRY(past.Reach(task));
  AddressMap map = TRY(AddressMap::Create(*past.context().program, past.context().job));
  return std::unique_ptr<PastMemory>(new PastMemory(
      past, std::move(map), task, spec.fork ? spec.fork->snapshot : past.first_snapshot(), std::move(events)));
}

void PastMemory::Advance(const TaskEvent& event) {
  if (const auto* joined = std::get_if<event::Joined>(&event)) join_ = joined;
  std::visit([&](const auto& typed) { Apply(typed); }, event);
}

PastMemory::PastMemory(PastRun& past, AddressMap map, TaskId task, Ref snapshot, std::vector<TaskEvent> events)
    : map_(std::move(map)),
      task_(std::move(task)),
      snapshot_(std::move(snapshot)),
      events_(std::move(events)),
      host_(past.HostFor(task_, {})),
      blobs_(past.context().cache) {
  blobs_.Begin(task_, *host_);
}

void PastMemory::Apply(const event::Wrote& wrote) { edits_[wrote.edit.block].emplace_back(&wrote.edit); }

void PastMemory::Apply(const event::Discarded& discarded) {
  edits_.erase(edits_.lower_bound(discarded.range.first_block()), edits_.lower_bound(discarded.range.end_block()));
  discarded_.push_back(discarded.range);
  words_.clear();
}

void PastMemory::Apply(const event::Joined& joined) {
  if (!joined.merged()) return;
  for (const Patch& patch : joined.result->patches) {
    patch.ForEachBlock([&](BlockIndex block) {
      std::vector<Change>& changes = edits_[block];
      if (changes.empty() || changes.back() != Change(&patch)) changes.emplace_back(&patch);
    });
  }
  for (const Edit& edit : joined.result->edits) edits_[edit.block].emplace_back(&edit);
  reducers_ = std::prev(forks_.upper_bound(joined.child))->second->reducers;
  if (!reducers_.empty()) unreduced_.push_back(joined.result.get());
}

void PastMemory::Apply(const event::Reduced& reduced) {
  for (const Edit& edit : reduced.totals) edits_[edit.block].emplace_back(&edit);
  unreduced_.clear();
}

std::vector<Range> PastMemory::RangesOfJoin() const {
  std::vector<Range> ranges;
  for (const Patch& patch : join_->result->patches) {
    patch.ForEachBlock([&](BlockIndex block) { ranges.push_back(RangeOf(block)); });
  }
  std::ranges::transform(join_->result->edits, std::back_inserter(ranges), &Edit::extent);
  std::ranges::move(join_->result->contributions.Extents(), std::back_inserter(ranges));
  return ranges;
}

Result<Bytes> PastMemory::Read(Range range) {
  if (!range.Valid()) return Fail(ErrorKind::kBadInput, "{:#x} is outside a task's memory", range.begin);
  Bytes bytes;
  Block contents;
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    TRY(ReadBlock(block, range, contents));
    const auto [begin, end] = range.OffsetsIn(block);
    Append(bytes, ByteView(contents).subspan(begin, end - begin));
  }
  return bytes;
}

Result<> PastMemory::ReadBlock(BlockIndex block, Range range, Block& out) {
  const Address start = StartOf(block);
  const auto show = [&](ByteView bytes) -> Result<> {
    out.fill(0);
    std::ranges::copy(bytes.first(std::min(bytes.size(), out.size())), out.begin());
    return {};
  };
  switch (map_.KindOf(block, task_.depth())) {
    case AddressMap::Kind::kNothing:
      return Fail(ErrorKind::kBadInput, "task {} has no memory at {:#x}", task_.ToString(),
                  std::max(start, range.begin));
    case AddressMap::Kind::kConstant: {
      const Segment& segment = *map_.SegmentAt(start);
      return show(segment.bytes.subspan(std::min(start - segment.range.begin, segment.bytes.size())));
    }
    case AddressMap::Kind::kInput: {
      const AddressMap::Input& input = *map_.InputAt(block);
      return show(TRY(FileReader(blobs_, input.file).Chunk((start - input.bytes.begin) / kBlockBytes)).bytes());
    }
    case AddressMap::Kind::kWorkspace:
      break;
  }
  const Range wide = ToWholeElements(range).Intersect(RangeOf(block));
  const bool reducing = !unreduced_.empty() && PlacesOf(reducers_).Touches(block);
  TRY(ReadWorkspace(block, reducing ? wide : range, out));
  return reducing ? Reduce(wide, out) : Result<>();
}

Result<Leaf> PastMemory::LeafOf(BlockIndex block) {
  const auto has_block = [&](const Range& range) { return range.Contains(StartOf(block)); };
  return std::ranges::any_of(discarded_, has_block) ? Leaf() : trees_.Find(snapshot_, block);
}

Result<> PastMemory::ReadWorkspace(BlockIndex block, Range range, Block& out) {
  Bitmap unknown = RangeSet{{range}}.In(block);
  std::vector<Change> visible;  // The last first.
  std::vector<Ref> refs;
  const auto consider = [&](const auto* change) -> Result<> {
    if (unknown.empty() || !Shows(TRY(BytesIn(block, *change, blobs_)), unknown)) return {};
    visible.emplace_back(change);
    if (const Ref* ref = BlobOf(*change)) refs.push_back(*ref);
    return {};
  };
  const auto edited = edits_.find(block);
  const std::span<const Change> changes = edited == edits_.end() ? std::span<Change>() : edited->second;
  const bool is_word = range.size() == sizeof(Word::bytes) && range.Intersect(RangeOf(block)) == range;
  const Word* const earlier = is_word && words_.contains(range.begin) ? &words_[range.begin] : nullptr;
  for (const Change& change : changes.subspan(earlier != nullptr ? earlier->changes : 0) | std::views::reverse) {
    TRY(std::visit(consider, change));
  }
  if (earlier != nullptr) unknown = Bitmap();
  const Recipe start = unknown.empty() ? Recipe() : TRY(ReadRecipe(blobs_, TRY(LeafOf(block))));
  for (const Edit& edit : start.edits | std::views::reverse) TRY(consider(&edit));
  blobs_.Prefetch(refs);
  TRY(Recipe{unknown.empty() ? Leaf() : start.base}.Materialize(blobs_, out));
  const auto first = out.begin() + range.OffsetsIn(block).first;
  if (earlier != nullptr) std::ranges::copy(earlier->bytes, first);
  for (const Change& change : visible | std::views::reverse) {
    TRY(std::visit([&](const auto* typed) { return ApplyTo(block, out, *typed, blobs_); }, change));
  }
  if (is_word) {
    Word& word = words_[range.begin];
    word.changes = changes.size();
    std::copy_n(first, word.bytes.size(), word.bytes.begin());
  }
  return {};
}

Result<> PastMemory::Reduce(Range range, Block& out) {
  std::vector<Reducer> reducers;
  for (Reducer reducer : reducers_) {
    reducer.place = reducer.place.Intersect(range);
    if (!reducer.place.empty()) reducers.push_back(reducer);
  }
  std::vector<Ref> refs;
  for (const TaskResult* result : unreduced_) {
    std::ranges::move(result->contributions.RefsTouching(range), std::back_inserter(refs));
  }
  blobs_.Prefetch(refs);

  Reduction reduction(reducers, blobs_, [&](BlockIndex, Block& start) { return start = out, Result<>(); });
  for (const TaskResult* result : unreduced_) {
    const Contributions touching = TRY(result->contributions.Touching(range, blobs_));
    TRY(reduction.AddFloating(touching.floating));
    TRY(reduction.AddIntegers(touching.integer));
  }
  return reduction.ForEachChange(
      [&](BlockIndex, const Mask&, const Block& values) { return out = values, Result<>(); });
}

Result<std::map<BlockIndex, Hash>> PastMemory::Fingerprints() {
  std::map<BlockIndex, Hash> prints;
  for (const BlockIndex block : TRY(trees_.List(snapshot_, {0, abi::kMemoryLimit}))) {
    prints[block] = TRY(LeafOf(block)).key();
  }
  const auto add = [&](BlockIndex block, const auto& change) {
    prints[block] = HashValues("edited", prints[block], change);
  };
  std::unordered_map<const void*, Hash> hashes;  // A patch is in many blocks.
  const auto hash_of = [&](const auto* change) {
    const auto [at, is_new] = hashes.try_emplace(change);
    if (is_new) at->second = HashValues("change", *change);
    return at->second;
  };
  for (const auto& [block, changes] : edits_) {
    for (const Change& change : changes) add(block, std::visit(hash_of, change));
  }
  for (const TaskResult* result : unreduced_) {
    const Hash contributed = HashValues("contributed", result->contributions);
    for (const Range& extent : result->contributions.Extents()) add(extent.first_block(), contributed);
  }
  return prints;
}

std::string PastMemory::NameOf(Address address) const {
  if (const AddressMap::Input* input = map_.InputAt(BlockOf(address))) {
    return fmt::format("/in/{}+{}", Printable(input->name), address - input->bytes.begin);
  }
  return map_.SymbolAt(address, task_).ToString();
}

}  // namespace tine
