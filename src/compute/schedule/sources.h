#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_set>

#include "compute/schedule/link.h"

namespace tine::schedule {

// The nodes that one run's fetches ask. Each has a queue of guesses and a window of its own, so that all links are busy
// at once, and one that is slow or silent holds up no other.
class Sources {
 public:
  struct Guess {
    NodeId node{};
    Ref ref;
  };

  explicit Sources(Link& link) : link_(link) {}

  // Unless it is queued already.
  void Queue(NodeId node, Ref guess);
  // The next that there is room for. They come in bursts, which cost a holder little more than a single Want does.
  std::optional<Guess> TakeGuess();
  void DropGuesses();
  bool HasRoom(NodeId node) const;
  std::size_t queued() const { return queued_.size(); }
  std::size_t asked() const { return asked_; }

  // Each OnAsked is followed by one OnSettled, however it ends.
  void OnAsked(NodeId node);
  void OnSettled(NodeId node);
  void OnDelivered(NodeId node, Duration took);
  // A blob is now asked of another, but this node will still take its time to send it.
  void OnGivenUp(NodeId node, Duration lag);

  // How long its blobs take just now, if that is long, and many times as long as most others' do.
  std::optional<Duration> LagIfSlow(NodeId node) const;
  void Tick();

 private:
  static constexpr double kFirstWindow = 64;

  struct Source {
    std::deque<Ref> guesses;
    std::size_t asked = 0;
    double window = kFirstWindow;  // A guess is asked for only while fewer blobs than this have been.
    Duration lag{};                // A recent mean.
    Time owing_since{};            // It has had something to send, and has sent nothing.
    Time busy_until{};             // With blobs that were given up.

    bool has_room() const { return static_cast<double>(asked) < window; }
  };

  // How long a blob would take, if it were queued now.
  Duration LagOf(const Source& source) const;
  void NoteIfReady(NodeId node, const Source& source);

  Link& link_;
  std::map<NodeId, Source> sources_;
  std::set<NodeId> ready_;  // Those with guesses, and room for a burst of them.
  NodeId last_served_{};
  bool is_in_burst_ = false;
  std::unordered_set<Hash> queued_;
  std::size_t asked_ = 0;
  Duration usual_lag_{};
  Time next_tick_{};
};

}  // namespace tine::schedule
