#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <stop_token>
#include <thread>
#include <vector>

#include "cluster/etcd/connection_pool.h"
#include "cluster/etcd/continuity.h"
#include "cluster/etcd/key_value_store.h"
#include "cluster/etcd/turnstile.h"
#include "net/deadline.h"
#include "net/timeout_scale.h"

namespace tine::etcd {

struct GatewayOptions {
  std::size_t clients = 1;        // How many use these members.
  std::chrono::seconds lease{5};  // The cluster's.
  TimeoutScale timeout_scale;
  std::string mark_key;  // For a site's etcd; see Gateway::CheckMark.
};

// Calls to whichever member of etcd answers. It stays with one member, and keeps a few connections to it, until that
// one fails and goes to the back of the line. Its timeouts grow with the node's TimeoutScale, and with what etcd's last
// answer took, so an etcd that is only slow does not count as away. Thread-safe.
class Gateway {
 public:
  // When a request that has failed is sent to the next member.
  enum class Repeat { kAlways, kIfNoEffect, kNever };

  // A connection of one's own, and a token that is stopped once the gateway gives up on its first member.
  struct Line {
    NodeId member{};
    std::unique_ptr<GatewayConnection> connection;
    std::stop_token abandoned;
  };

  struct Answer {
    NodeId member{};
    nlohmann::json response;
  };

  static constexpr std::chrono::milliseconds kPersistence{3500};  // After this, a call makes no new attempt.
  static constexpr std::chrono::milliseconds kPatience{2500};     // With a silent member, by default.

  // Begins with members[first], counted round. The order of the rest is random, so that a failed member's clients
  // spread over the others.
  Gateway(std::vector<MemberAddress> members, std::size_t first, Access access, GatewayOptions options = {});

  // Those that stay keep their order and their connections, or a thousand nodes would shake hands at once, and try the
  // dead again. A newcomer goes last, unless it is members[first]. Calls that are under way go on.
  void SetMembers(std::vector<MemberAddress> members, std::size_t first);

  // Tries members in turn for a few seconds, and so rides out an election. An error from etcd is an error here. If
  // the call may always be repeated, the first members get less than `patience`: a few times what calls lately took.
  Result<nlohmann::json> Call(std::string_view method, const nlohmann::json& request, Repeat repeat,
                              const std::stop_token& stop = {}, std::chrono::milliseconds patience = kPatience);
  // The same, of any member but those in `except`, and saying which answered.
  Result<Answer> Ask(std::string_view method, const nlohmann::json& request, Repeat repeat, const std::stop_token& stop,
                     std::span<const NodeId> except = {}, std::chrono::milliseconds persistence = kPersistence,
                     std::chrono::milliseconds patience = kPatience);

  // For a stream. Tries one member.
  Result<Line> Open(const std::stop_token& stop, std::chrono::milliseconds patience = kPatience,
                    std::span<const NodeId> except = {});
  // To the member that is tried first. The connection is the caller's alone, and needs CatchUp.
  Result<std::unique_ptr<GatewayConnection>> DialFirst();
  // For another call to use.
  void GiveBack(Line line);
  // Puts the member last, unless someone already has, and drops the connections to it. The more fail in a row, the
  // later the next is tried.
  void Abandon(NodeId member);
  // A connection that was had from Open has been lost, so the next answer may be another etcd's. See continuity.h.
  void NoteClosed();
  std::vector<NodeId> members();
  // What becomes of a timeout at present.
  std::chrono::milliseconds Stretch(std::chrono::milliseconds timeout);
  Turnstile& turnstile() { return turnstile_; }
  bool is_sites() const { return std::holds_alternative<SiteEtcd>(access_); }

  // See Continuity.
  std::uint64_t CountBreaks();
  // For a site's etcd, after an answer that is to be relied on. See Continuity::OnProgress.
  Result<> CheckProgress();

  // Moves the members on these nodes to the back of the line.
  void TryLast(const std::set<NodeId>& nodes);

  // A random time to wait before trying again, so that all clients together make about a thousand connections a second.
  std::chrono::milliseconds Jitter() const;

  // For so long a new stream stays with its member, unless that falls silent. To move costs a listing and a handshake,
  // which a slow etcd must not get from a thousand clients at every timeout. Zero in a small cluster.
  [[nodiscard]] std::chrono::seconds LeastStay() const;

  // Between one batch of a stream's events and the next. Each costs a client work for every node. Likewise zero.
  [[nodiscard]] std::chrono::milliseconds RestBetweenEvents() const;

  // Fails every call, now and from now on, with kCancelled.
  void Cancel() { cancel_.request_stop(); }
  std::stop_token cancel_token() const { return cancel_.get_token(); }
  bool cancelled() const { return cancel_.stop_requested(); }

 private:
  enum class Reach : std::uint8_t { kUnknown, kDirect, kIndirect };

  struct Spare {
    std::unique_ptr<GatewayConnection> connection;
    std::string process;     // Tells this process of the member from any other. Empty if the member does not say.
    std::uint64_t term = 0;  // In which it was running.
  };

  // A write of our own.
  struct Mark {
    std::uint64_t term = 0;
    Revision revision = 0;  // 0 if there is none.
    bool operator==(const Mark&) const = default;
  };

  Result<> FindReach();
  // Files that are restored start a new term, but that may be one which we have seen. So we leave a mark in each term.
  // A backup that has it leads to a later term; and it is a break if the mark is gone, or is not of the present term.
  // An etcd that is full takes no new mark. Until it does, each check must find a survivor from the term of the old
  // one.
  Result<> CheckMark();
  Mark mark();
  // An election can cost a client every connection that it was using, and with them all proof that some member of a
  // site's etcd has been running all along. So it keeps a spare one to each, and uses those only to dispel such doubt.
  void KeepSpares(const std::stop_token& stop);
  void AskSparesIfInDoubt(Deadline opened, const std::stop_token& stop);
  // A member may advertise a proxy as itself. So a new term is an election only if some member is found to be the same
  // process as before it. That one takes the new mark.
  void SeekSurvivorIfNew(std::uint64_t term, NodeId answerer, const std::stop_token& stop);
  // Whether a member has run from `term_before` into `term`. Needs `spares_mutex_`.
  bool FindSurvivor(std::uint64_t term_before, std::uint64_t term, NodeId answerer, const std::stop_token& stop);
  Result<std::uint64_t> ReadThrough(GatewayConnection& spare, const std::stop_token& stop);
  void NoteAnswerLocked(Deadline opened, Deadline began, std::uint64_t term);
  void Keep(Line line, Deadline began, std::uint64_t term);
  // As Open, but `patience` is not stretched.
  Result<Line> Connect(const std::stop_token& stop, std::chrono::milliseconds patience, std::span<const NodeId> except);
  // Its connection, if it has one, has failed in an attempt that `began` then and was `allowed` so long.
  void NoteFailure(Line line, Deadline began, std::chrono::milliseconds allowed);
  // For a member that is there, but is late or has no leader. It goes last, and keeps its connections.
  void PassOver(Line line);
  // Returns whether it was first.
  bool PutLastLocked(NodeId member);
  void GiveBackLocked(Line line);
  void NoteCaughtUp(const Line& line, bool was_served);
  // No member has answered a call, for as long as it persisted. See QueuedRequest.
  void NoteOutage(Error error);
  std::chrono::milliseconds FirstPatienceLocked() const;

  const Access access_;
  const GatewayOptions options_;
  std::stop_source cancel_;
  Turnstile turnstile_;
  std::atomic<Reach> reach_ = Reach::kUnknown;  // Of a site's members.

  std::mutex mutex_;
  std::vector<MemberAddress> members_;  // In the order in which they are tried.
  // The last whose hosts have said nothing at all, and until when they stay behind those that are only late. See
  // LeastStay.
  std::vector<std::pair<NodeId, Deadline>> silent_;
  std::stop_source abandon_first_;
  bool has_passed_over_first_ = false;  // Its streams move at the next answer. Until then there is no better place.
  int failures_ = 0;                    // Members put last since one last answered.
  Deadline next_try_;
  Error outage_;
  Deadline outage_stands_until_;  // Or until a member answers.
  std::map<NodeId, ConnectionPool> pools_;
  Deadline answered_;             // When a call last was, in time.
  Deadline::duration pace_{};     // What that one took; or a late one, if none has been answered since it began.
  Deadline::duration slowest_{};  // Of the calls that were answered lately.
  Deadline slowest_until_;
  Continuity continuity_;
  std::uint64_t breaks_ = 0;  // As last counted.
  Deadline next_progress_check_;
  std::uint64_t survived_term_ = 0;  // The last that SeekSurvivorIfNew found to be an election.
  Mark mark_;

  std::mutex marking_mutex_;  // Taken first.
  std::mutex spares_mutex_;   // Taken before `mutex_`.
  std::map<NodeId, Spare> spares_;
  std::jthread spares_keeper_;
};

// Is stopped when either of two tokens is.
class EitherStop {
 public:
  EitherStop(const std::stop_token& a, const std::stop_token& b) : a_(a, Stop{source_}), b_(b, Stop{source_}) {}
  std::stop_token token() const { return source_.get_token(); }

 private:
  struct Stop {
    std::stop_source source;
    void operator()() { source.request_stop(); }
  };

  std::stop_source source_;
  std::stop_callback<Stop> a_, b_;
};

}  // namespace tine::etcd
