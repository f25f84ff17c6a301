#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/ids.h"
#include "base/mutex.h"
#include "cluster/etcd/key_value_store.h"
#include "cluster/etcd/transient.h"

namespace tine::etcd {

// The revision at which a node registered. It changes when the node restarts, or comes back after its lease ran out.
enum class Incarnation : Revision {};
using LiveNodes = std::map<NodeId, Incarnation>;

struct Registration {
  Incarnation incarnation;
  LeaseId lease;  // Other keys may be put under it, to go when the node does.
};

// The cluster's configuration. It lies under the roster's key, so that one watch brings both.
inline constexpr const char* kConfigKey = "nodes/roster/config";

// What nodes say of each other's health, by reporter. These lie under the roster's key too.
using HealthReports = std::map<NodeId, std::string>;
std::string HealthReportKey(NodeId reporter);

struct MembershipOptions {
  NodeId self{};
  std::chrono::seconds lease{5};
  // A few nodes condense all the registrations into one key, which is all that the others watch.
  bool publishes_roster = false;
};

class RosterPublisher;

// Keeps this node registered, and follows which nodes are. The answer lags, and stands still while etcd has no quorum:
// it is for choosing where to send work, and safety must rest on transactions.
class Membership {
 public:
  Membership(KeyValueStore& store, MembershipOptions options);
  ~Membership();

  // Before Start. Handlers are called one at a time, with each new set.
  void OnChange(std::function<void(const LiveNodes&)> handler);
  // Likewise, with the value of kConfigKey: empty if there is none. It may come more than once.
  void OnConfig(std::function<void(std::string_view value)> handler);
  // Likewise, with all of them.
  void OnHealthReports(std::function<void(const HealthReports&)> handler);
  // Likewise, with the transient nodes that are registered.
  void OnTransients(std::function<void(const Transients&)> handler);
  void Start();
  // Calls the handlers of OnConfig, on this thread, with a value that etcd is known to have had.
  void OfferConfig(std::string_view value);
  // Calls the handlers of OnChange again, on this thread, with the same set.
  void Repeat();
  // Changes MembershipOptions::publishes_roster. From a handler.
  void SetPublishing(bool publishes);
  // Once it returns no handler is running or will run.
  void Stop();

  // Ends the node's registration without waiting for its lease. After Resume, it registers as a new incarnation.
  void Suspend();
  void Resume();

  LiveNodes live() const;  // Empty until etcd has answered.
  std::optional<Registration> registration() const;
  // Asks etcd whether it has this node registered as `incarnation`.
  Result<bool> IsRegisteredAs(Incarnation incarnation) const;
  // False once a lease's time has gone by with no renewal. Then the others may be doing without this node.
  bool is_renewed() const;

 private:
  void StayRegistered(const std::stop_token& stop);
  // An etcd that is slow to answer has had each request all the same, and needs the next renewal on time.
  void RenewWhileAnswerIsLate(const std::stop_token& stop);
  Result<> RegisterOrRenew();
  bool IsRegistrationDamaged(const Registration& current);
  // Whether it is suspended.
  bool EndOutdatedRegistration();
  void OnRoster(const Changes& changes);
  void NoteHealthReports(const Changes& changes);

  KeyValueStore& store_;
  const MembershipOptions options_;
  std::vector<std::function<void(const LiveNodes&)>> handlers_;
  std::vector<std::function<void(std::string_view)>> config_handlers_;
  std::function<void(const HealthReports&)> report_handler_;
  std::vector<std::function<void(const Transients&)>> transient_handlers_;
  Transients transients_;  // Like the next.
  HealthReports reports_;  // It belongs to the watch's thread.

  Mutex handling_;  // Held while handlers run.
  bool started_ GUARDED_BY(handling_) = false;

  mutable std::mutex mutex_;
  LiveNodes live_;
  std::optional<Registration> registration_;
  std::chrono::steady_clock::time_point renewed_until_;
  // The lease that it holds, or is about to register under; and when a request was sent that is known to have begun its
  // time afresh.
  std::optional<std::pair<LeaseId, std::chrono::steady_clock::time_point>> kept_;
  bool suspended_ = false;
  bool registration_is_outdated_ = false;

  std::unique_ptr<RosterPublisher> publisher_;
  std::unique_ptr<Watch> roster_watch_;
  std::jthread registrar_;
  std::jthread stand_in_;
};

}  // namespace tine::etcd
