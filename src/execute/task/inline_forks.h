// Small forks run inline: in their parent's sandbox, one at a time, with no snapshot, blob or message. Nobody can tell.
// Each task finds the same memory, each step has the same digest, and the result is the same, byte for byte. So the
// node may give up at any moment and for any reason. See journal/inline-forks.md.
#pragma once

#include <deque>

#include "execute/task/guest_memory.h"
#include "execute/task/heartbeat.h"
#include "execute/task/inline_reducers.h"
#include "execute/task/inline_results.h"
#include "execute/task/nested_forks.h"
#include "execute/task/picks.h"
#include "execute/task/stage.h"
#include "execute/task/task_memory.h"
#include "execute/task/transcriber.h"

namespace tine {

// The rest of one attempt, the *host*, from its first fork on, with all its descendants inline. If any of them fails,
// conflicts, writes much, makes a call that this does not serve, or the heartbeat says so, the host is *promoted*: it
// is put back at that fork, which is then an ordinary one. Those that had ended by then do not run again.
class InlineForks {
 public:
  struct Host {
    Stage& stage;
    const TaskSpec& task;
    TaskHost& node;
    const GuestMemory& guest;
    TaskMemory& memory;
    Transcriber& transcriber;
    OutFiles& files;
  };

  // The host is calling for that fork. If it came to its end, this is its result but for its transcript and files.
  // Otherwise it is at that call again.
  static Result<std::optional<TaskResult>> Try(const Host& host, const abi::Fork& fork);

 private:
  struct Fork {
    abi::Fork call;
    RangeSet keep;  // Less the reducers' places.
    InlineReducers reducers;
    InlineWindow::Reach reach;  // Of its children, as they start.
    Hash digest;
    UndoLog::Position position = 0;
    std::size_t earlier_frees = 0;
    std::uint64_t next = 0;
  };
  struct Child {
    TaskId id;
    std::unique_ptr<InlineResult> result;
    Hash digest;  // Of its step.
  };
  struct Text {
    abi::Stream stream;
    std::string bytes;
  };
  struct Task {
    TaskId id;
    Hash first_digest;
    Hash digest;
    InlineWindow::Reach reach;
    UndoLog::Position begin = 0;
    std::vector<Fork> forks;  // Those that are open.
    std::uint64_t forked = 0;
    std::vector<std::variant<Text, Child>> output;
    std::vector<Freed> frees;  // With those that it has merged.
    MergedSize merged;
    std::size_t steps = 0;
    NestedForks nested_forks;
    Picks picks;
    std::optional<Bytes> answer;

    // While it joins.
    abi::Join join{};
    Fork* joining = nullptr;
    UndoLog::Position identities = 0;
    std::vector<Child> ended;
    monitor::Caller caller;
  };
  // Thrown to give up. If it `recurs`, each task that is under way would meet the same cause by itself.
  struct Promotion {
    bool recurs = true;
  };

  InlineForks(const Host& host, InlineWindow::Reach reach, InlineResults::Known known);

  Result<TaskResult> Run(const abi::Fork& first);
  Result<> Promote(const Promotion& why);
  void CheckHeartbeat();
  std::chrono::nanoseconds ProcessorTime() const;

  // Each lets some task go on to its next stop, or gives nothing once the host has ended.
  Result<std::optional<Stop>> Serve(const GateCall& call);
  Result<std::optional<Stop>> Answer(std::uint64_t value);
  Result<std::optional<Stop>> Join(const abi::Join& join);
  Result<std::optional<Stop>> GoOnJoining();
  Result<std::optional<Stop>> Exit(const abi::Exit& exit);

  Result<> OpenFork(const abi::Fork& call);
  std::vector<Fork>::iterator FindFork(std::uint64_t first_child);
  Result<std::uint64_t> MergeEnded();
  Result<> Reduce();
  Result<> OpenHeap(abi::Array<abi::Protection> protections);
  Result<> Free(abi::Array<abi::Range> allocations);
  void TakeWrites(const RangeSet* wanted = nullptr);
  Result<> FinishChild(const RangeSet& dropped, TaskResult result);
  Result<> FinishHost(const RangeSet& dropped, TaskResult result);
  Result<> Transcribe(const Task& task, Transcriber& transcriber) const;

  Result<> Prepare(abi::Buffer bytes, bool write = false);
  template <class T>
  Result<T> Read(Address address);
  template <class T>
  Result<abi::Array<T>> Prepared(abi::Array<T> array);
  Result<> Write(Address address, ByteView bytes);

  Task& task() { return tasks_.back(); }

  const Host host_;
  Sandbox& sandbox_ = *host_.stage.sandbox;
  InlineResults::Known known_;
  InlineWindow window_;
  UndoLog log_{window_};
  std::deque<Task> tasks_;  // The host, and then each child that the last is joining.
  std::optional<TaskResult> result_;
  std::size_t tasks_ended_ = 0;
  std::size_t text_bytes_ = 0;

  Heartbeat heartbeat_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point last_ended_ = began_;
  const std::chrono::nanoseconds used_before_ = ProcessorTime();
};

}  // namespace tine
