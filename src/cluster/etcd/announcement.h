// What the nodes that run etcd's members tell each other, and the charter as it is stored.
#pragma once

#include "base/hash.h"
#include "base/ids.h"
#include "cluster/etcd/charter.h"
#include "cluster/etcd/restart_rule.h"

namespace tine::etcd {

// A charter, as it is stored and sent.
struct SealedCharter {
  static constexpr std::uint8_t kVersion = 2;

  std::uint8_t version = kVersion;
  Charter charter;
  Hash checksum = HashWithAddedFields("charter", charter);
  TINE_FIELDS(version, charter, checksum)
  [[nodiscard]] bool Valid() const {
    return version == kVersion && checksum == HashWithAddedFields("charter", charter);
  }
};

// It may be passed on by another member, so that all can be heard across a link that is cut.
struct Announcement {
  NodeId author{};
  SealedCharter sealed;
  LogReport report;
  Life life{};
  bool voting = false;
  std::optional<std::vector<NodeId>> asks;  // For the receiver's in return, and for the latest that it has of these.
  bool is_turned_away = false;              // Its etcd cannot join, since some member's list of members is stale.
  Hash checksum = HashWithAddedFields("announcement", author, report, life, voting);
  TINE_FIELDS(author, sealed, report, life, voting, asks, is_turned_away, checksum)
  [[nodiscard]] bool Valid() const {
    return checksum == HashWithAddedFields("announcement", author, report, life, voting);
  }
};

}  // namespace tine::etcd
