// Clusters and runs for the catalog's tests.
#pragma once

#include <gmock/gmock.h>

#include "cluster/catalog/run_entry.h"

namespace tine {

// All are alive in their first life, each on a host of its own.
inline ClusterView ViewOf(std::uint32_t node_count) {
  ClusterView view;
  for (std::uint32_t id = 0; id < node_count; ++id) {
    view.hosts.push_back(id);
    view.live[NodeId{id}] = etcd::Incarnation{1};
  }
  return view;
}

inline void Restart(ClusterView& view, NodeId node) {
  view.live[node] = etcd::Incarnation{std::to_underlying(view.live[node]) + 1};
}

inline FileRef FileNamed(std::string_view name) { return {name.size(), HashBytes(AsBytes(name))}; }

// A run with an answer, whose program and results have no holders yet.
inline RunEntry AnsweredRun(RunStage stage) {
  return {.id = RunId{7},
          .version = 3,
          .stage = stage,
          .parts = {{FileNamed("program")}, {FileNamed("results"), PartRole::kResults}},
          .status = RunStatus::kOk};
}

}  // namespace tine
