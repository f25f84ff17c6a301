#include "cluster/config/survey.h"

#include "base/worker_pool.h"
#include "cluster/config/node_process.h"
#include "net/client_connection.h"

namespace tine {
namespace {

constexpr std::chrono::seconds kPatience{3};
constexpr std::size_t kMaxThreads = 64;

Result<NodeStatus> Probe(const ClientConfig& client, NodeId node, Deadline deadline) {
  return TRY(ClientConnection::Open(node, client.cluster.address(node), client.credentials, deadline)).Probe(deadline);
}

NodeReport Examine(const ClusterFolder& folder, const ClientConfig& client, NodeId node) {
  using State = NodeReport::State;
  NodeReport report{.id = node, .state = State::kUnresponsive};
  const NodeProcess process = FindNodeProcess(folder, node).value_or(NodeProcess());
  if (process.pid != 0) report.pid = process.pid;
  if (process.state == NodeProcess::State::kPaused) {
    report.state = State::kPaused;
    return report;
  }

  const Deadline deadline = After(kPatience);
  if (const Result<NodeStatus> status = Probe(client, node, deadline)) {
    report.state = State::kUp;
    report.status = *status;
  } else {
    report.problem = status.error();
    // Look again, since a process that has just been killed takes a moment to end.
    if (!IsThere(folder, node) && (report.pid || !Passed(deadline))) report.state = State::kDown;
  }
  return report;
}

}  // namespace

std::vector<NodeReport> Survey(const ClusterFolder& folder, const ClientConfig& client, std::span<const NodeId> nodes) {
  std::vector<NodeReport> reports(nodes.size());
  ForEachInParallel(nodes.size(), kMaxThreads, [&](std::size_t i) { reports[i] = Examine(folder, client, nodes[i]); });
  return reports;
}

}  // namespace tine
