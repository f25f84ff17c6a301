// If each of a thousand nodes watched every registration, a cluster's start would be a million events. So a few nodes
// watch them, and keep the whole list under one key, which changes a few times a second at most.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/etcd/membership.h"
#include "net/deadline.h"

namespace tine::etcd {

inline constexpr const char* kRosterKey = "nodes/roster";
std::string RegistrationKey(NodeId node);
// Transient nodes have a roster of their own, so that their coming and going changes nothing about copies.
inline constexpr const char* kTransientRosterKey = "nodes/roster/transient";
std::string TransientKey(NodeId node);
std::string EncodeTransient(const Transient& transient);

// An incarnation is the revision of a registration, followed by bits of the hash of its value, which is a nonce. The
// revision puts incarnations in order. The nonce tells them apart when an etcd that has gone back repeats a revision.
Incarnation IncarnationOf(Revision registered_at, std::string_view nonce);
Revision RevisionOf(Incarnation incarnation);

// Empty if `value` is malformed, which a publisher then puts right.
LiveNodes DecodeRoster(std::string_view value);
Transients DecodeTransientRoster(std::string_view value);

// Rewrites the roster when it differs from the registrations. Any number may run: a write succeeds only on top of the
// roster that its publisher saw, so the roster never goes back.
class RosterPublisher {
 public:
  explicit RosterPublisher(KeyValueStore& store);

 private:
  template <class Nodes>
  struct Roster {
    const char* key = nullptr;
    Nodes registered;
    Nodes published;
    Revision published_at = 0;
    bool is_stale() const { return registered != published; }
  };

  void OnChanges(const Changes& changes);
  void Publish(const std::stop_token& stop);
  template <class Nodes>
  void NotePublished(Roster<Nodes>& roster, const Entry& entry);
  template <class Nodes>
  void Write(Roster<Nodes>& roster, std::unique_lock<std::mutex>& lock);

  KeyValueStore& store_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Roster<LiveNodes> standing_{kRosterKey};
  Roster<Transients> transient_{kTransientRosterKey};
  Deadline not_before_;
  std::unique_ptr<Watch> watch_;
  std::jthread thread_;
};

}  // namespace tine::etcd
