#pragma once

#include "runs/run/given_log.h"
#include "tools/replay/past_blobs.h"

namespace tine {

// The host of one attempt at a task of a past run. Its children's results come from `executions`.
class PastHost final : public TaskHost {
 public:
  using OnEvent = std::function<Result<>(const TaskEvent& event)>;
  // All of it must outlive the host.
  struct Past {
    SavedRun& saved;
    const GivenLog& log;
    TrailReader& trail;
    RunCache& cache;
    Executions& executions;
    Executions& recorded;  // They make blobs again. The same, unless the attempt has left the record.
  };

  // For AwaitGrant, from an attempt that starts after it had asked.
  static constexpr std::uint64_t kAsRecorded = 0;

  PastHost(const Past& past, TaskId task, Executions::Caller caller, OnEvent on_event = {});

  Result<Blob> Get(const Ref& ref) override { return blobs_.Get(ref); }
  void Prefetch(std::span<const Ref> refs) override { blobs_.Prefetch(refs); }

  Result<> Fork(std::shared_ptr<const ForkSpec> fork) override;
  Result<Siblings> Await(const Join& join) override;
  Result<> Grant(std::uint32_t first_child, std::uint32_t index, Range grant) override;
  void Abandon(std::uint32_t /*first_child*/) override {}  // Only children that the record joins are ever started.
  Result<std::optional<Range>> AwaitGrant(std::uint64_t wanted_bytes) override;
  Result<> Witness(TaskEvent event) override;

  // Only an execution goes by it. A debugger wants the test itself.
  Result<std::optional<Cancellation>> FindCancellation() override;

  TaskLog& log() override { return *log_; }
  void set_log(std::unique_ptr<TaskLog> log) { log_ = std::move(log); }
  void Publish(Transcript /*addition*/) override {}

 private:
  // Has the children that come next in the record executed alongside the one that is being joined.
  void WishAhead();

  const Past past_;
  const TaskId task_;
  const Executions::Caller caller_;
  const OnEvent on_event_;
  PastBlobs blobs_;
  std::unique_ptr<TaskLog> log_;

  std::size_t grants_taken_ = 0;
  std::map<std::uint32_t, std::size_t> grants_given_;  // By child.
  std::size_t joined_ = 0;
  std::size_t wished_ = 0;
};

}  // namespace tine
