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

// An incarnation is the revision of a registration, followed by bits of the hash of its value, which is a nonce. The
// revision puts incarnations in order. The nonce tells them apart when an etcd that has gone back repeats a revision.
Incarnation IncarnationOf(Revision registered_at, std::string_view nonce);
Revision RevisionOf(Incarnation incarnation);

// Empty if `value` is malformed, which a publisher then puts right.
LiveNodes DecodeRoster(std::string_view value);

// Rewrites the roster when it differs from the registrations. Any number may run: a write succeeds only on top of the
// roster that its publisher saw, so the roster never goes back.
class RosterPublisher {
 public:
  explicit RosterPublisher(KeyValueStore& store);

 private:
  void OnChanges(const Changes& changes);
  void Publish(const std::stop_token& stop);

  KeyValueStore& store_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  LiveNodes registered_;
  LiveNodes published_;
  Revision published_at_ = 0;
  Deadline not_before_;
  std::unique_ptr<Watch> watch_;
  std::jthread thread_;
};

}  // namespace tine::etcd
