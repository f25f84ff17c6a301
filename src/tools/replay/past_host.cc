#include "tools/replay/past_host.h"

#include "runs/run/cancellations.h"
#include "runs/run/task_log.h"
#include "tools/replay/altered_log.h"

namespace tine {
namespace {

constexpr std::size_t kChildrenAheadPerCore = 4;
constexpr std::uint32_t kMostWishedApart = 100'000;

}  // namespace

PastHost::PastHost(const Past& past, TaskId task, Executions::Caller caller, OnEvent on_event)
    : past_(past),
      task_(std::move(task)),
      caller_(std::move(caller)),
      on_event_(std::move(on_event)),
      blobs_(past.saved, past.trail, past.cache, past.recorded,
             {caller_.stop, caller_.is_execution && &past.recorded == &past.executions}),
      log_(&past.recorded == &past.executions ? ReplayingLog(task_, past.log)
                                              : AlteredLog(task_, past.saved, past.log, [] { return true; })) {}

Result<> PastHost::Fork(std::shared_ptr<const ForkSpec> fork) {
  past_.executions.Fork(fork);
  // The record does not say which of these will be joined.
  if (&past_.executions != &past_.recorded) {
    for (std::uint32_t index = 0; index < std::min(fork->count, kMostWishedApart); ++index) {
      past_.executions.Wish(fork->ChildId(index));
    }
  }
  return {};
}

Result<Siblings> PastHost::Await(const Join& join) {
  if (caller_.is_execution) TRY(past_.executions.Pace(task_, caller_));
  WishAhead();
  const std::uint32_t child = join.first_child + join.index;
  const std::size_t grants = grants_given_.contains(child) ? grants_given_[child] : 0;
  return Siblings{join.index, {TRY(past_.executions.ResultOf(task_.Child(child), grants, caller_))}};
}

void PastHost::WishAhead() {
  const std::span<const TaskId> joins = past_.saved.JoinsOf(task_);
  const std::size_t end = std::min(joins.size(), joined_ + kChildrenAheadPerCore * past_.executions.cores());
  while (wished_ < end && (past_.executions.HasResult(joins[wished_]) || past_.executions.Wish(joins[wished_]))) {
    ++wished_;
  }
}

Result<> PastHost::Grant(std::uint32_t first_child, std::uint32_t index, Range grant) {
  past_.executions.Grant(task_.Child(first_child + index), grants_given_[first_child + index]++, grant);
  return {};
}

Result<std::optional<Range>> PastHost::AwaitGrant(std::uint64_t wanted_bytes) {
  return TRY(past_.executions.GrantTo(task_, grants_taken_++, wanted_bytes, caller_));
}

Result<std::optional<Cancellation>> PastHost::FindCancellation() {
  if (!caller_.is_execution || task_.depth() != 1) return std::nullopt;
  return ReplayingLog(CancellationChainOf(task_.number()), past_.log)->ReadCancellation();
}

Result<> PastHost::Witness(TaskEvent event) {
  if (std::holds_alternative<event::Joined>(event)) ++joined_;
  if (on_event_) TRY(on_event_(event));
  return caller_.is_execution ? past_.executions.Witness(task_, std::move(event), caller_) : Result<>();
}

}  // namespace tine
