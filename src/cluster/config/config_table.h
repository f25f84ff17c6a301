#pragma once

#include "cluster/config/config.h"
#include "cluster/etcd/key_value_store.h"

namespace tine {

// The cluster's configuration in etcd, which has none until it is first changed. Thread-safe; calls block.
class ConfigTable {
 public:
  // `initial` is what this node started with.
  ConfigTable(etcd::KeyValueStore& store, ClusterConfig initial) : store_(store), initial_(std::move(initial)) {}

  // For what Membership::OnConfig gives. Nothing if it is empty or cannot be read.
  static std::optional<ClusterConfig> Parse(std::string_view value);
  static std::string ValueOf(const ClusterConfig& config);

  // What node `self`, which has `own`, should adopt now that etcd has `value`, if anything. It puts back what etcd
  // lacks.
  static std::optional<ClusterConfig> Follow(etcd::KeyValueStore& store, NodeId self, const ClusterConfig& own,
                                             std::string_view value);

  Result<ClusterConfig> Read();
  // Does nothing if etcd has just this. kBadInput if it has another, of this generation or a later one. If it
  // has an earlier one that is seen to be of another history, the two are merged: see MergeHistories.
  Result<> Write(const ClusterConfig& config);
  // Sees to it that etcd's has all that `initial` has.
  Result<> PutBack();

 private:
  etcd::KeyValueStore& store_;
  const ClusterConfig initial_;
};

}  // namespace tine
