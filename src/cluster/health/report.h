// What a node tells the whole cluster about its peers, through etcd. docs/formats/etcd.md describes how it is stored.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/fields.h"
#include "cluster/etcd/membership.h"

namespace tine::health {

// The parts of a node that are judged apart.
enum class Resource : std::uint8_t { kLink, kDisk, kLast = kDisk };

enum class Standing : std::uint8_t {
  kOk,
  kSlow,    // It is given copies and runs only for want of others. What it has, it keeps.
  kFailed,  // It has made no progress for as long as a lease lasts, and is treated as dead.
  kLast = kFailed,
};

// About one life of a node: a restart clears its record.
struct Complaint {
  NodeId node{};
  etcd::Incarnation incarnation{};
  Resource resource = Resource::kLink;
  Standing standing = Standing::kSlow;
  TINE_FIELDS(node, incarnation, resource, standing)
  bool operator==(const Complaint&) const = default;
};

struct Report {
  std::vector<Complaint> complaints;
  std::string disk_failure;  // Why the reporter's own disk cannot be used; or empty.
  TINE_FIELDS(complaints, disk_failure)
  bool operator==(const Report&) const = default;
};

// By reporter. A node that has nothing to say has none, so as a rule this is empty.
using Reports = std::map<NodeId, Report>;

std::string EncodeReport(const Report& report);
// Leaves out those that are malformed, which their reporters then put right.
Reports DecodeReports(const etcd::HealthReports& values);

std::string_view ToString(Standing standing);

}  // namespace tine::health
