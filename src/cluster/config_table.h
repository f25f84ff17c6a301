#pragma once

#include "cluster/config.h"
#include "etcd/key_value_store.h"

namespace tine {

// The cluster's configuration in etcd, which has none until it is first changed. Thread-safe; calls block.
class ConfigTable {
 public:
  // `initial` is what this node started with.
  ConfigTable(etcd::KeyValueStore& store, ClusterConfig initial) : store_(store), initial_(std::move(initial)) {}

  // For what Membership::OnConfig gives. Nothing if it is empty or cannot be read.
  static std::optional<ClusterConfig> Parse(std::string_view value);
  static std::string ValueOf(const ClusterConfig& config);

  Result<ClusterConfig> Read();
  // Does nothing if etcd has just this. kBadInput if it has another, of this generation or a later one.
  Result<> Write(const ClusterConfig& config);

 private:
  etcd::KeyValueStore& store_;
  const ClusterConfig initial_;
};

}  // namespace tine
