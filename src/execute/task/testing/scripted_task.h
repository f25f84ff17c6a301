// A task that makes a fixed list of the puppet's moves (fuzz/puppet.h), in a real sandbox, and then ends.
#pragma once

#include "data/store/memory_blobs.h"
#include "execute/task/runner.h"
#include "execute/task/testing/memory_keeper.h"
#include "puppet.h"

namespace tine {

class Script {
 public:
  // Writes of a child to this much of the heap are in its result.
  static constexpr abi::Range kKept = {abi::kHeap.begin, abi::kHeap.begin + abi::kTiB};

  // Of 64 bytes, of which the first 8 are `value`.
  void Store(Address address, std::uint64_t value, bool marked = true) {
    moves_.push_back({.address = address, .words = {value}, .marked = marked ? 1U : 0U});
  }
  void Call(abi::Call call, std::initializer_list<std::uint64_t> arguments);
  // For a call that takes an abi::Array, of one element.
  void CallWithOne(abi::Call call, Range range, std::uint64_t third_word = 0);
  // `name` has up to 8 bytes.
  void AccessFile(abi::Call call, std::string_view name, std::uint64_t offset, abi::Buffer data = {});
  // A checkpoint is due as the next move is read. If there are several in a row, each is at the next stop.
  void Checkpoint() { checkpoints_.push_back(moves_.size()); }

  const std::vector<fuzz::Move>& moves() const { return moves_; }
  const std::vector<std::size_t>& checkpoints() const { return checkpoints_; }

 private:
  std::vector<fuzz::Move> moves_;
  std::vector<std::size_t> checkpoints_;
};

// One attempt, on a node of its own.
class ScriptedAttempt : private TaskHost, private TaskLog, private MemoryKeeper {
 public:
  struct Taken {
    WholeCheckpoint checkpoint;
    CheckpointCost cost;
  };

  static TaskSpec Child(std::uint32_t index = 0);

  ScriptedAttempt(const Script& script, TaskSpec task) : script_(script), task_(std::move(task)) {}

  // The task's result, and all that its host was told, encoded.
  Result<Bytes> Run(WholeCheckpoint* from = nullptr);

  RunId run{};
  JobSpec job;
  MemoryBlobs job_files;
  std::uint64_t window_bytes = 256 << 20;
  bool takes_checkpoints = false;
  std::chrono::seconds patience{300};

  std::vector<Taken> taken;
  std::vector<std::uint64_t> slices_at_text;  // How far the log had ruled out a timeout, each time that text was shown.
  std::size_t stops = 0;                      // At least: it is how often the keeper was asked.

 private:
  Result<Blob> Get(const Ref& ref) override;
  Result<> Fork(std::shared_ptr<const ForkSpec> /*fork*/) override { return {}; }
  Result<Siblings> Await(const Join& /*join*/) override { return Fail(ErrorKind::kAbort, "no child runs"); }
  Result<> Grant(std::uint32_t /*first_child*/, std::uint32_t /*index*/, Range /*grant*/) override { return {}; }
  void Abandon(std::uint32_t /*first_child*/) override {}
  Result<> Witness(TaskEvent event) override;
  void Publish(Transcript addition) override;
  TaskLog& log() override { return *this; }
  CheckpointKeeper* checkpoint_keeper() override { return this; }

  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) override;
  Result<std::chrono::nanoseconds> Now() override { return {}; }
  Result<Bytes> ReadStdin(std::uint64_t /*size*/) override { return {}; }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds /*patience*/) override { return 0; }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& /*decide*/) override { return 0; }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) override;
  Result<> Commit() override;
  Result<LogCursor> Tell() override { return LogCursor{.entries = next_move_}; }
  Result<> Seek(const LogCursor& cursor) override;

  bool IsDue(const Occasion& occasion) override;
  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) override;

  const Script& script_;
  const TaskSpec task_;
  std::size_t next_move_ = 0;
  std::size_t next_checkpoint_ = 0;
  std::vector<TaskEvent> events_;
  Transcript published_;
  std::uint64_t logged_slices_ = 0;
  std::uint64_t committed_slices_ = 0;
};

}  // namespace tine
