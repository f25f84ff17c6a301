#pragma once

#include "compute/engine/engine.h"
#include "compute/engine/histories.h"
#include "compute/engine/joined_children.h"
#include "compute/engine/mailbox.h"
#include "compute/schedule/messages.h"

namespace tine::engine {

// What a run's root and the scheduler have to tell the LedRun that waits for them. Thread-safe.
class Leadership {
 public:
  // How much of the root's transcript and events there has been.
  struct Position {
    std::size_t text = 0;
    std::size_t steps = 0;
    std::size_t warnings = 0;
    std::size_t names = 0;
    std::size_t events = 0;
  };

  void OnRootEnded(const schedule::Ending& ending);
  // The root's ending, or else why it will have none.
  Mailbox<schedule::Ending>& ending() { return ending_; }
  // The first error, even if it came after the root's result.
  std::optional<Error> failure() { return failure_.WaitFor({}, {}); }
  // Requested once this node no longer leads the run.
  std::stop_token lost() const { return lost_.get_token(); }

  // With null, waits for a call that is in progress.
  void SetPublisher(const LedRun::Publish* publish, const LedRun::Witness* witness);
  // Passes on whatever an earlier attempt at the root has not, and advances this attempt's `position`.
  void Publish(const Transcript& addition, Position& position);
  // Passes on the start of the text that follows `position`, less any that it already has. Publish then leaves that
  // out.
  void Preview(std::vector<TextPiece> text, const Position& position);
  void Witness(std::vector<TaskEvent> events, Position& position);
  // Advances `position` over those of the next `count` pieces that have been published, and returns how many they are.
  std::size_t SkipPublishedText(std::size_t count, Position& position);
  // It does not change while there is no publisher.
  const JoinedChildren& joined() const { return joined_; }
  // At any time. Nothing, unless the root has joined that child, and it had something to add.
  std::optional<Salvage::Child> FindJoined(const TaskId& task);
  // Likewise, those of all that it has joined. It never waits for a publisher.
  schedule::Indexes JoinedNumbers();
  RunHistory& history() { return history_; }

 private:
  Mailbox<schedule::Ending> ending_;
  Mailbox<Error> failure_;
  std::stop_source lost_;
  RunHistory history_;

  std::mutex publish_mutex_;  // Nobody waits for a blob while holding it.
  const LedRun::Publish* publish_ = nullptr;
  const LedRun::Witness* witness_ = nullptr;
  Position published_;
  std::size_t previewed_bytes_ = 0;  // Of the text after that.
  std::mutex joined_mutex_;          // Held as well while `joined_` witnesses.
  JoinedChildren joined_;
};

}  // namespace tine::engine
