#pragma once

#include <map>
#include <string>

#include "cluster/etcd/era_store.h"

namespace tine {

using Weights = std::map<std::string, std::uint32_t>;  // By user.

// The users' weights, in etcd; see also settings.h. A busy cluster is shared in proportion to them. Thread-safe; calls
// block.
class WeightTable {
 public:
  static constexpr std::uint32_t kDefault = 1;
  static constexpr std::uint32_t kMax = 1000;

  explicit WeightTable(etcd::KeyValueStore& store) : store_(store) {}

  Result<std::uint32_t> Of(const std::string& user);
  // Of the last change.
  Result<etcd::Revision> ReadRevision();
  // Changes nothing unless that is still `seen`, so that a late request cannot undo a newer one. It fails if the
  // weights are then not as asked. Returns all that are not the default, afterwards.
  Result<Weights> Change(const Weights& changes, etcd::Revision seen, etcd::Era era);

 private:
  etcd::KeyValueStore& store_;
};

}  // namespace tine
