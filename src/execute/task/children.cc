#include "execute/task/children.h"

#include "base/profile/stopwatch.h"
#include "execute/task/join_reports.h"
#include "execute/task/task_fault.h"

namespace tine {
namespace {

constexpr std::size_t kChildrenPrefetchedAtOnce = 1024;

// Those that the parent will read itself.
std::vector<Ref> ContributionsLeftBehind(std::span<const std::shared_ptr<const TaskResult>> results) {
  std::vector<Ref> refs;
  for (const auto& result : results) {
    std::ranges::move(RefsOf(result->contributions.floating), std::back_inserter(refs));
    std::ranges::move(RefsOf(result->contributions.integer), std::back_inserter(refs));
  }
  return refs;
}

}  // namespace

Result<> Children::Fork(ForkSpec fork) {
  const PhaseScope phase(Phase::kMerging);
  if (!fork.Valid() || fork.first_child < forked_) throw TaskFault{"the task asked for a fork that is out of order"};
  if (fork.parent.depth() >= abi::kMaxDepth) {
    throw TaskFault{fmt::format("forks nest more than {} deep", abi::kMaxDepth)};
  }
  forked_ = fork.first_child + fork.count;

  TRY(memory_.Pause());
  const Ref own = TRY(memory_.workspace().TakeSnapshot());
  fork.snapshot = TRY(WithIdentities(memory_.workspace().At(own), fork.reducers));
  if (fork.files.size == 0) fork.files = TRY(files_.SaveTable(forked_));
  fork.digest = memory_.digest();

  const auto spec = std::make_shared<const ForkSpec>(std::move(fork));
  const RangeSet reduced = PlacesOf(spec->reducers);
  open_[spec->first_child] = {spec, memory_.history().OpenFork(own), reduced, HashValues("fork", spec, reduced)};
  memory_.Resume();
  TRY(host_.log().Commit());
  TRY(host_.Witness(event::Forked{spec}));
  TRY(host_.Fork(spec));

  // This goes by the blocks that the last round wrote, so it is done while the children run.
  if (spec->parent.is_root()) {
    if (!superseded_) superseded_.emplace(memory_.workspace().trees(), host_);
    TRY(superseded_->OnFork(*spec, own));
  }
  RetireSuperseded();
  return {};
}

Result<Children::Joined> Children::Join(const abi::Join& join) {
  const PhaseScope phase(Phase::kMerging);
  OpenFork& fork = Find(join.first_child);
  const ForkSpec& spec = *fork.spec;
  if (join.count > spec.count - fork.next || (join.granting != 0) != fork.next_needs_heap ||
      !Range(join.grant).Valid()) {
    throw TaskFault{"the task asked for a join that is out of order"};
  }
  if (std::exchange(fork.next_needs_heap, false)) {
    TRY(host_.log().Commit());
    TRY(host_.Witness(event::Granted{fork.next_number(), join.grant}));
    TRY(host_.Grant(fork.second_try.value_or(spec.first_child), fork.second_try ? 0 : fork.next, join.grant));
  }

  TRY(memory_.Pause());
  const auto end = static_cast<std::uint32_t>(fork.next + join.count);
  Joining joining{fork, fork.next, end, Totals(spec, memory_.workspace(), blobs_, host_),
                  PatchChecks(memory_.history(), blobs_)};
  while (fork.next < end && !HasStopped(joining)) {
    TRY(joining.staged && joining.staged->first() == fork.next ? JoinStaged(joining) : JoinSome(joining));
  }
  DropStaged(joining);
  if (!joining.last_contributor.empty()) {
    TRY(memory_.MergeReduction(joining.last_contributor, fork.reduced, TRY(std::move(joining.totals).Finish())));
  }
  if (HashValues("fork", fork.spec, fork.reduced) != fork.checksum) {
    return Fail(ErrorKind::kUnavailable, "a fork of task {} has changed in memory; check that host's memory",
                blobs_.task().ToString());
  }
  if (fork.next == spec.count && !clashed_) Close(fork);
  TRY(MergeAhead(TRY(memory_.ShowPatches())));
  memory_.Resume();
  return std::move(joining.joined);
}

// Otherwise the next round's children would all wait for the same section, and then all for the next.
Result<> Children::MergeAhead(std::span<const BlockIndex> patched) {
  if (patched.empty() || !blobs_.task().is_root()) return {};
  const Workspace at_last_fork = memory_.workspace().Branch();
  for (const BlockIndex block : patched) {
    const std::optional<Leaf> now = TRY(memory_.workspace().LeafOf(block));
    if (now && now->overlaid && blobs_.IsMerged(*TRY(at_last_fork.LeafOf(block)))) blobs_.StartMerging(*now);
  }
  return {};
}

Result<> Children::JoinSome(Joining& joining) {
  OpenFork& fork = joining.fork;
  if (fork.second_try) {
    TRY(JoinOne(joining, TRY(host_.Await({*fork.second_try, 0, 1})).results.front()));
  } else if (fork.handed_over.empty()) {
    TRY(AwaitSome(joining));
    if (fork.handed_over.empty()) return MakeRoom();
  }
  while (!fork.handed_over.empty() && fork.next < joining.end && !fork.second_try && !HasStopped(joining)) {
    const std::shared_ptr<const TaskResult> result = std::move(fork.handed_over.front());
    fork.handed_over.pop_front();
    TRY(picks_.Collide(result->picks, fork.spec->first_child) ? StartSecondTry(fork) : JoinOne(joining, result));
  }
  return transcriber_.Publish();
}

Result<> Children::AwaitSome(Joining& joining) {
  OpenFork& fork = joining.fork;
  tine::Join wanted{fork.spec->first_child, fork.next, joining.end};
  if (joining.staged) {
    wanted.end = joining.staged->first();
    if (!joining.staged->closed()) wanted.ahead = {joining.staged->end(), joining.end};
  } else if (fork.next >= joining.no_staging_below && joining.end - fork.next > tine::Join::kFewestAhead) {
    wanted.ahead.end = joining.end;
  }

  Siblings siblings = TRY(host_.Await(wanted));
  if (siblings.first != fork.next) {
    Stage(joining, siblings);
    return {};
  }
  blobs_.Prefetch(ContributionsLeftBehind(siblings.results));
  // Comparing goes over all the earlier ones again, which is too much to do for each child that is joined by itself.
  if (joining.end - joining.begin > 1) joining.patches.CompareElsewhere(siblings.results, host_);
  std::ranges::move(siblings.results, std::back_inserter(fork.handed_over));
  return {};
}

Result<> Children::StartSecondTry(OpenFork& fork) {
  ForkSpec again = *fork.spec;
  again.first_child = fork.next_number() + TaskId::kSecondTry;
  again.count = 1;
  again.first_index = fork.next;
  fork.second_try = again.first_child;

  const auto spec = std::make_shared<const ForkSpec>(std::move(again));
  TRY(host_.log().Commit());
  TRY(host_.Witness(event::Forked{spec}));
  return host_.Fork(spec);
}

Result<> Children::JoinOne(Joining& joining, const std::shared_ptr<const TaskResult>& shared) {
  const TaskResult& result = *shared;
  OpenFork& fork = joining.fork;
  if (result.outcome == Outcome::kNeedsHeap) {
    fork.next_needs_heap = true;
    AddReport(joining.joined.reports, fork.next, abi::JoinReport::kNeedsHeap, BytesOf(result.wanted_heap_bytes));
    return host_.Witness(event::AskedForHeap{fork.next_number(), result.wanted_heap_bytes});
  }

  const TaskId child = fork.spec->parent.Child(fork.next_number());
  fork.second_try.reset();
  for (const Range& blocks : result.picks.ranges) NotePick(blocks);
  if (joining.staged && joining.staged->MayClashWith(child, result)) DropStaged(joining);
  joining.joined.conflict = TRY(FindConflict(joining, child, shared));
  const bool conflicted = joining.joined.conflict.has_value();
  if (!conflicted && result.outcome == Outcome::kOk) TRY(memory_.Merge(child, result, joining.patches.checked()));
  return Record(joining, child, shared, HashOfJoin(child, conflicted, result));
}

Result<> Children::Record(Joining& joining, const TaskId& child, const std::shared_ptr<const TaskResult>& shared,
                          const Hash& hash) {
  TRY(MakeRoom());
  const TaskResult& result = *shared;
  const std::optional<Conflict>& conflict = joining.joined.conflict;
  if (!conflict) TRY(Accept(joining, child, result));
  const std::optional<std::string> false_end = TRY(files_.FindFalseEnd(result));

  // What came before the join that conflicted is kept. If that is this join, it is only a file's first version.
  if (!conflict || result.outcome == Outcome::kConflict) {
    TRY(transcriber_.AddChildText(result.transcript, files_));
    files_.Join(result.files);
    TRY(files_.JoinAppended(result));
  } else if (child.Contains(conflict->other) && result.files.contains(conflict->file)) {
    files_.Join({*result.files.find(conflict->file)});
  }

  memory_.ChainIntoDigest(hash);
  const bool failed = result.outcome == Outcome::kFailed;
  transcriber_.AddChildSteps(
      result.transcript,
      {child, memory_.digest(), failed ? std::optional(result.reason.substr(0, Step::kMostFailureBytes)) : std::nullopt,
       result.test, conflict ? Summarise(*conflict) : "", result.drew_entropy});
  nested_forks_.Add(result);
  has_any_overrun_ |= result.overran;
  if (false_end && !conflict) {
    throw TaskFault{
        fmt::format("task {} asked where /out/{} ended, and appended to it, but other bytes came first: ask after the "
                    "join, or give each task a file of its own",
                    child.ToString(), *false_end)};
  }
  ++joining.fork.next;
  if (superseded_) superseded_->OnJoin(result);
  return host_.Witness(event::Joined{child.number(), shared, conflict.has_value(), memory_.digest()});
}

Result<std::optional<Conflict>> Children::FindConflict(Joining& joining, const TaskId& child,
                                                       const std::shared_ptr<const TaskResult>& shared) {
  const TaskResult& result = *shared;
  if (result.outcome == Outcome::kConflict) return result.conflict;

  const OpenFork& fork = joining.fork;
  std::optional<History::Clash> clash = TRY(joining.patches.Check(fork.point, result, fork.reduced));
  clash = History::Lower(std::move(clash), TRY(memory_.history().CheckEdits(fork.point, result.edits)));
  clash = History::Lower(std::move(clash), TRY(memory_.history().CheckFrees(fork.point, result.frees)));
  // No child of this fork can store to its reducers' places, so one look serves all that one call joins.
  if (result.outcome == Outcome::kOk && joining.last_contributor.empty()) {
    clash = History::Lower(std::move(clash), memory_.history().CheckReductions(fork.point, fork.reduced));
  }
  if (!clash) return files_.Check(child, result);

  const Symbol symbol = map_.SymbolAt(clash->address, child);
  Conflict conflict{
      .task = child,
      .other = clash->other,
      .address = clash->address,
      .symbol = symbol.ToString(),
      .function_local_static = symbol.function_local_static,
  };
  if (const FreeLog::Entry* earlier = memory_.history().FreeAt(fork.point, clash->address)) {
    conflict.freed = earlier->freed.AllocationAt(clash->address);
    conflict.freed_by.push_back(earlier->stamp.author);
  }
  for (const Freed& freed : FreesIn(result.frees, {clash->address, clash->address + 1})) {
    conflict.freed = freed.AllocationAt(clash->address);
    conflict.freed_by.push_back(child);
  }
  clashed_ = {fork.point, shared};
  return conflict;
}

Result<bool> Children::ClashesIn(Range range) {
  const auto& [fork, result] = *clashed_;
  std::vector<Freed> frees;
  for (const Freed& freed : FreesIn(result->frees, range)) frees.push_back(freed.Within(range));
  if (TRY(memory_.history().CheckFrees(fork, frees))) return true;

  const auto clashes = [&](BlockIndex block, Bitmap bytes) -> Result<bool> {
    const Edit edit{block, Mask(bytes &= RangeSet{{range}}.In(block))};
    if (edit.mask.empty()) return false;
    TRY(memory_.history().OpenPatchesIn(SectionOf(block), OnlyAt(PositionOf(block))));
    return TRY(memory_.history().CheckEdits(fork, {&edit, 1})).has_value();
  };
  for (const Edit& edit : EditsIn(result->edits, range)) {
    if (TRY(clashes(edit.block, edit.mask.ToBitmap()))) return true;
  }
  for (const Patch& patch : result->patches) {
    if (!TRY(patch.Touches(range, blobs_))) continue;
    const Patch open = patch.is_closed() ? TRY(patch.Open(blobs_)) : patch;
    std::vector<BlockIndex> blocks;
    open.ForEachPart([&](const PatchPart& part) {
      for (const std::uint32_t position : PositionsIn{part.blocks}) blocks.push_back(BlockAt(part.section, position));
    });
    for (const BlockIndex block : blocks) {
      if (!range.Intersect(RangeOf(block)).empty() && TRY(clashes(block, open.In(block)))) return true;
    }
  }
  return false;
}

Result<> Children::Accept(Joining& joining, const TaskId& child, const TaskResult& result) {
  Bytes& reports = joining.joined.reports;
  if (!result.message.empty()) AddReport(reports, joining.fork.next, abi::JoinReport::kMessage, result.message);
  if (result.outcome == Outcome::kFailed) {
    AddReport(reports, joining.fork.next, abi::JoinReport::kFailed, AsBytes(result.reason));
    joining.joined.unwaived_failures += result.test && result.test->is_waived ? 0 : 1;
    return {};
  }
  if (joining.fork.reduced.ranges.empty()) return {};
  joining.last_contributor = child;
  return joining.totals.Add(result.contributions);
}

void Children::Stage(Joining& joining, const Siblings& later) {
  if (!joining.staged) {
    const OpenFork& fork = joining.fork;
    const StagedJoins::Parent parent{*fork.spec, fork.point, memory_.history(), memory_.workspace(), files_};
    joining.staged = std::make_unique<StagedJoins>(parent, later.first);
  }
  if (!joining.staged->Add(later.results)) DropStaged(joining);
}

Result<> Children::JoinStaged(Joining& joining) {
  const OpenFork& fork = joining.fork;
  StagedJoins& staged = *joining.staged;
  if (staged.results().empty() || !nested_forks_.HaveRoomFor(staged.results()) ||
      (!fork.reduced.ranges.empty() && !memory_.history().closed_patches().empty()) ||
      (joining.last_contributor.empty() && memory_.history().CheckReductions(fork.point, fork.reduced))) {
    DropStaged(joining);
    return {};
  }
  host_.Skip({fork.spec->first_child, staged.first(), staged.end()});
  TRY(memory_.Merge(staged.edits()));
  const auto results = staged.results();
  for (std::size_t i = 0; i < results.size(); ++i) {
    if (i % kChildrenPrefetchedAtOnce == 0) {
      blobs_.Prefetch(
          ContributionsLeftBehind(results.subspan(i, std::min(kChildrenPrefetchedAtOnce, results.size() - i))));
    }
    const TaskId child = fork.spec->ChildId(fork.next);
    memory_.NoteMerged(child, *results[i], /*ends_fork=*/staged.end() == fork.spec->count);
    TRY(Record(joining, child, results[i], staged.hashes()[i]));
  }
  DropStaged(joining);
  return transcriber_.Publish();
}

void Children::DropStaged(Joining& joining) {
  if (!joining.staged) return;
  joining.no_staging_below = joining.staged->first();
  sweeper_.Post([freed_with_the_job = std::shared_ptr(std::move(joining.staged))] {});
}

void Children::Abandon(std::uint64_t first_child) {
  OpenFork& fork = Find(first_child);
  host_.Abandon(fork.spec->first_child);
  if (fork.second_try) host_.Abandon(*fork.second_try);
  Close(fork);
}

void Children::NotePick(Range blocks) {
  if (!open_.empty()) picks_.Add(blocks, forked_);
}

Children::OpenFork& Children::Find(std::uint64_t first_child) {
  const auto found = open_.find(first_child);
  if (found == open_.end()) throw TaskFault{"the task named a fork that it does not have"};
  return found->second;
}

void Children::Close(OpenFork& fork) {
  memory_.history().CloseFork(fork.point);
  open_.erase(std::uint64_t{fork.spec->first_child});
  if (open_.empty()) picks_.Clear();
  RetireSuperseded();
}

void Children::RetireSuperseded() {
  if (superseded_) superseded_->OnClosedBelow(open_.empty() ? forked_ : open_.begin()->first);
}

}  // namespace tine
