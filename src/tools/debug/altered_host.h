#pragma once

#include <set>

#include "tools/replay/past_run.h"

namespace tine {

// The host of an attempt that a debugger may have changed. The children that it forks after a change are executed
// again, from its own memory. Those of earlier forks are the recorded ones.
class AlteredHost final : public TaskHost {
 public:
  struct Callbacks {
    std::function<bool()> is_altered;
    std::function<bool()> has_other_hashes;  // Than in the run, though its bytes are the same.
    PastHost::OnEvent on_event;
    std::function<void(std::string_view line)> on_notice;
  };
  AlteredHost(PastRun& past, TaskId task, std::stop_token stop, Callbacks callbacks);

  Result<Blob> Get(const Ref& ref) override { return recorded_->Get(ref); }
  void Prefetch(std::span<const Ref> refs) override { recorded_->Prefetch(refs); }

  Result<> Fork(std::shared_ptr<const ForkSpec> fork) override;
  Result<Siblings> Await(const Join& join) override { return HostOf(join.first_child).Await(join); }
  Result<> Grant(std::uint32_t first_child, std::uint32_t index, Range grant) override;
  void Abandon(std::uint32_t first_child) override { HostOf(first_child).Abandon(first_child); }
  Result<std::optional<Range>> AwaitGrant(std::uint64_t wanted_bytes) override {
    return recorded_->AwaitGrant(wanted_bytes);
  }
  Result<> Witness(TaskEvent event) override { return recorded_->Witness(std::move(event)); }

  TaskLog& log() override { return *log_; }
  void Publish(Transcript /*addition*/) override {}

 private:
  TaskHost& HostOf(std::uint32_t first_child) { return own_forks_.contains(first_child) ? *own_ : *recorded_; }
  bool IsSecondTo(const TaskId& child) const;

  PastRun& past_;
  const TaskId task_;
  const std::stop_token stop_;
  const Callbacks callbacks_;
  const std::unique_ptr<TaskHost> recorded_;
  const std::unique_ptr<TaskLog> log_;
  std::unique_ptr<TaskHost> own_;
  std::set<std::uint32_t> own_forks_;  // By first child.
};

}  // namespace tine
