#pragma once

#include <set>

#include "base/fd.h"
#include "net/credentials.h"

namespace tine {

// The serial number of any certificate of that node, so that every other can revoke it unseen.
constexpr std::uint64_t SerialOf(NodeId node) { return std::uint64_t{std::to_underlying(node)} + 1; }

// A certificate revocation list for etcd, which reads it for each new connection. It is a file in this process's
// memory: one that was damaged or lost on a disk would make etcd refuse everybody. For one thread at a time.
class RevocationList {
 public:
  // etcd does not check who signed the list, so any `signer` will do.
  static Result<RevocationList> Create(Credentials signer, const std::set<NodeId>& revoked);

  // For etcd to inherit. A host may not let it open the descriptors of its parent.
  int descriptor() const { return file_.get(); }
  // In one write. A connection that is made during that may be refused.
  Result<> Extend(const std::set<NodeId>& revoked);

 private:
  RevocationList(Credentials signer, Fd file, std::set<NodeId> revoked)
      : signer_(std::move(signer)), file_(std::move(file)), revoked_(std::move(revoked)) {}

  Credentials signer_;
  Fd file_;
  std::set<NodeId> revoked_;
};

}  // namespace tine
