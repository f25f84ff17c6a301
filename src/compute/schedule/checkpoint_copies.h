#pragma once

#include <map>

#include "compute/schedule/link.h"

namespace tine::schedule {

// Has the latest checkpoint of each of this node's attempts copied to one other node, the *holder*, which is in another
// rack if there is one; and holds copies for others. The holder fetches what it lacks, so a request can be repeated.
class CheckpointCopies {
 public:
  explicit CheckpointCopies(Link& link) : link_(link) {}

  // A checkpoint that was taken only so that its task could wait or move is not copied, if it has less work than this.
  // A task that went on running would risk as much, and most that are preempted are that young.
  static constexpr Duration kLeastWorkInsured = std::chrono::seconds(10);

  // The task's attempt has a checkpoint on this node's disk.
  void OnTaken(const TaskId& task, Duration work, bool needs_copy = true);
  void OnAttemptEnded(const TaskId& task) { own_.erase(task); }
  // Returns the copy's place, if that is news.
  std::optional<Checkpointed> OnKept(NodeId from, const CheckpointKept& kept);
  void Tick();

  enum class State : std::uint8_t { kNotTaken, kCopying, kCopied, kNoHolder };
  // Of the attempt's latest checkpoint, if that was taken at or after `since`.
  State StateOf(const TaskId& task, Time since = Time::min()) const;
  // Whether that is as safe as it can be.
  bool IsSavedSince(const TaskId& task, Time since) const {
    const State state = StateOf(task, since);
    return state == State::kCopied || state == State::kNoHolder;
  }

  // As a holder.
  void OnKeep(NodeId from, const KeepCheckpoint& keep);
  void OnDrop(const DropCheckpoint& drop);

 private:
  struct Own {
    Duration work{};
    Time taken{};
    bool needs_copy = true;
    bool is_copied = false;
    Time next_request = Time::min();
  };

  void ChooseHolder();

  Link& link_;
  std::map<TaskId, Own> own_;
  std::optional<NodeId> holder_;
  std::optional<Time> unanswered_since_;  // Unless the holder has been heard since.
  std::map<NodeId, Time> refused_until_;
  Time next_choice_ = Time::min();
};

}  // namespace tine::schedule
