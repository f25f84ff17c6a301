#pragma once

#include <deque>
#include <map>

#include "compute/schedule/link.h"
#include "compute/schedule/searches.h"
#include "compute/schedule/sources.h"

namespace tine::schedule {

// Gets the blobs that a node lacks, each once however many tasks wait for it.
//
// A blob is where its origin ran, and whoever ran a task knows where its children did. So a fetch asks the nearest
// ancestor whose location is known, the lead at worst, and walks down. If a location fails it goes up a level and says
// so, and the node there has the task run again. Locations are remembered, so most fetches take one round trip.
//
// A holder that lags far behind the others is reported in the same way, and its task is run again if that is cheap.
//
// Nobody runs a task again that is alive and well, and merely cut off from this node. Its blobs are relayed instead by
// the nodes that have lent work to this one, since the chain of lenders leads to every ancestor.
class Fetches {
 public:
  explicit Fetches(Link& link) : link_(link) {}

  // Ends in FetchEnded, provided that it is repeated every second or so. Demands go first; guesses wait their turn in
  // Sources, and are dropped if too many are waiting.
  void Demand(const Ref& ref, std::uint8_t relay = 0, const TaskId& reader = {});
  // A guess is given up if the blob's holder denies having it, since it may be retired and needed by nobody.
  void Guess(std::span<const Ref> refs);
  // A guess that does not wait its turn.
  void Try(const Ref& ref);
  // Those that wait their turn.
  void DropGuesses() { sources_.DropGuesses(); }
  bool Fetching(const Hash& hash) const;

  void Learn(const Location& location) { known_[location.task] = {location}; }
  void OnLease(NodeId lender);
  void OnHint(const Hint& hint);
  void OnStored(const Hash& hash) { EndAll(hash, std::nullopt); }
  // The node has found, in sending the blob, that it no longer has it.
  void OnLacking(NodeId node, const Hash& hash);
  // Returns whether that ended the fetch.
  bool OnSavedMissing(const Hash& hash, const Error& error);
  // The task has just run again on this node, so fetches of its blobs need wait no longer.
  void RetryWaiting(const TaskId& remade);

  void Tick();
  // Whether some blob is waited for; and whether one is being read from a vault, which has its own limits.
  bool HasDemand() const;
  bool IsLoading() const;
  void ForgetLocations() { known_.clear(); }
  bool empty() const { return active_.empty() && sources_.queued() == 0; }
  // Whether so many blobs are on their way that the links have no time for more.
  bool AreLinksFull() const;

 private:
  struct Fetch {
    enum class Stage : std::uint8_t { kOwnDisk, kAsking, kResting, kSavedElsewhere };
    Want want;  // As last sent.
    Location asked;
    Stage stage = Stage::kResting;
    Time sent{};
    Time deadline{};
    Time wanted_until{};
    Duration rest{};
    int timeouts = 0;
    int waits = 0;
    std::optional<std::uint8_t> relay;    // Of the latest Demand. A guess has none.
    std::optional<std::uint32_t> reader;  // See Want. The lowest of those that still ask.
    Time reader_until{};
    std::optional<NodeId> source;  // Whose `asked` it counts in.
  };
  enum class Trouble : std::uint8_t { kNone, kSlow, kStuck, kDenied };  // kStuck: it talks, but the blob never comes.
  struct Known {
    Location location;
    Trouble trouble = Trouble::kNone;
    Duration lag{};        // If it is kSlow.
    bool is_dear = false;  // To make again, so its holder is waited for however slow it is.
  };
  struct Cut {
    Time since;
    Time last_met;
  };
  // Two tasks can make the same bytes, and remaking one may need the other's: so the origin is part of the key.
  using Key = std::pair<Hash, TaskId>;

  void Begin(const Ref& ref, std::optional<std::uint8_t> relay);
  void Queue(std::span<const Ref> guesses);
  void BeginGuesses();
  // Unless it is no longer wanted, or is now known to be elsewhere.
  void BeginGuess(const Sources::Guess& guess);
  // From then on the origin's blobs are asked for as if they were lost.
  void PassOverIfSlow(const TaskId& origin);
  void SetSource(Fetch& fetch, std::optional<NodeId> node);
  // The origin or its nearest ancestor whose location is known and in good standing. Else the lead, with no task.
  Location NearestTo(const TaskId& origin) const;
  void Ask(Fetch& fetch);
  void AskPeer(Fetch& fetch, NodeId peer);
  void SendWant(Fetch& fetch);
  void LoadFromOutside(Fetch& fetch, bool own_disk_only);
  void Follow(Fetch& fetch, const Hint& hint);
  void OnLocated(Fetch& fetch, const Location& location);
  void OnDenied(Fetch& fetch);
  void CheckPromptness(Fetch& fetch);
  void OnFailure(Fetch& fetch, Trouble trouble);
  void OnToldToWait(Fetch& fetch);
  void RelayIfCutOff(const Fetch& fetch, NodeId node);
  void Rest(Fetch& fetch);
  void EndAll(const Hash& hash, std::optional<Error> error);

  Link& link_;
  std::map<Key, Fetch> active_;
  Sources sources_{link_};
  Searches searches_;
  std::map<TaskId, Known> known_;
  std::map<NodeId, Cut> cuts_;
  std::deque<NodeId> lenders_;  // The next to relay comes first.
};

}  // namespace tine::schedule
