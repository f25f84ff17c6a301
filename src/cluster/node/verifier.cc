#include "cluster/node/verifier.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr std::chrono::milliseconds kRetryPause{250};

}  // namespace

Result<RunEntry> Verifier::Begin(RunEntry entry) {
  if (!entry.verification) entry = TRY(DivideNodes(entry));
  if (!entry.verification->nodes().Contains(entry.id, catalog_.peers.self())) return HandOver(entry);
  spdlog::info("run {}: {} pass", ToString(entry.id), entry.verification->first_answer ? "second" : "first");
  return entry;
}

Result<> Verifier::Check(const RunEntry& entry, const RunRecord& record, BlobSource& steps,
                         const std::function<void()>& end_pass) {
  if (const std::optional<AnswerDigest>& first = entry.verification->first_answer) {
    const std::optional<std::string> difference = TRY(first->Compare(record, steps));
    if (!difference) return {};
    return Fail(ErrorKind::kAbort,
                "--verify: a replay on other nodes did not match: {}; a node's memory or processor may be faulty, so "
                "run the job again",
                *difference);
  }
  const AnswerDigest digest = TRY(AnswerDigest::Of(record, steps));
  const StoredEntry noted = TRY(Write([&](RunEntry& next) { next.verification->first_answer = digest; }));
  end_pass();
  return HandOver(noted.entry);
}

Result<RunEntry> Verifier::DivideNodes(const RunEntry& entry) {
  while (true) {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    if (view->hosts.size() < 2) {
      return Fail(ErrorKind::kBadInput, "--verify needs a second node to replay on; use a cluster of two or more");
    }
    std::vector<NodeId> nodes = view->LiveNodes();
    std::erase_if(nodes, [&](NodeId node) { return view->inactive.contains(node); });
    if (nodes.size() >= 2) {
      hooks_.say_wait(std::nullopt);
      const Verification begun = Verification::Begin(entry.id, nodes, catalog_.peers.self());
      return TRY(Write([&](RunEntry& next) { next.verification = next.verification.value_or(begun); })).entry;
    }
    hooks_.say_wait("a second node, for --verify");
    TRY(Pause());
  }
}

std::unexpected<Error> Verifier::HandOver(const RunEntry& entry) {
  const auto hand_over = [&]() -> Result<NodeId> {
    while (true) {
      ClusterView view = *catalog_.peers.view();
      std::vector<NodeId> nodes;
      for (std::uint32_t id = 0; id < view.hosts.size(); ++id) {
        if (entry.verification->nodes().Contains(entry.id, NodeId{id}) && !view.inactive.contains(NodeId{id})) {
          nodes.push_back(NodeId{id});
        } else {
          view.live.erase(NodeId{id});
        }
      }
      if (nodes.empty()) {
        return Fail(ErrorKind::kAbort, "--verify: all the nodes of one pass have left the cluster; run the job again");
      }
      if (const auto next =
              PickOne(view, PlacementKey{std::to_underlying(entry.id) + std::to_underlying(entry.epoch)})) {
        catalog_.TellLeadOf(TRY(Write([&](RunEntry& moved) { moved.lead = *next; })));
        return next->node;
      }
      hooks_.say_wait(
          fmt::format("one of {}, since --verify keeps its two passes on different nodes", NameNodes(nodes)));
      TRY(Pause());
    }
  };
  const Result<NodeId> next = hand_over();
  return next ? Fail(ErrorKind::kCancelled, "handed over to {}", ToString(*next)) : std::unexpected(next.error());
}

Result<StoredEntry> Verifier::Write(const std::function<void(RunEntry&)>& change) {
  while (true) {
    Result<StoredEntry> written = hooks_.write(change);
    if (written || written.error().kind != ErrorKind::kUnavailable) return written;
    TRY(Pause());
  }
}

Result<> Verifier::Pause() { return Sleep(kRetryPause, stop_) ? Result<>() : Fail(ErrorKind::kCancelled, "stopped"); }

}  // namespace tine
