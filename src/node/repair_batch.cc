#include "node/repair_batch.h"

#include <spdlog/spdlog.h>

#include "catalog/proposal.h"
#include "run/run_id.h"

namespace tine {
namespace {

// Each round replaces the nodes that failed or declined in the last.
constexpr int kMostRounds = 7;

struct Repair {
  StoredEntry before;
  Proposal proposal;
  bool secured = false;
  bool file_lost = false;
  std::string trouble = "no other node can take a copy";

  void OnOutcome(NodeId node, const MendRuns::Outcome& outcome) {
    if (std::holds_alternative<MendRuns::Declined>(outcome)) return proposal.OnDeclined(node);
    if (std::holds_alternative<Done>(outcome)) return proposal.OnAnswer(node, {});
    if (const Error* error = std::get_if<Error>(&outcome)) {
      trouble = error->message;
      return proposal.OnFailure(node, *error);
    }
    const auto& [part, error] = std::get<MendRuns::Unobtainable>(outcome);
    trouble = error.message;
    file_lost |= error.kind == ErrorKind::kNotFound;
    proposal.OnUnobtainable(node, part, error);
  }
};

// One round. False if there was nobody to ask.
bool Advance(std::vector<Repair>& repairs, const ClusterView& view, Errand& errand) {
  std::map<NodeId, MendRuns> requests;
  std::map<NodeId, std::vector<Repair*>> askers;
  for (Repair& repair : repairs) {
    if (repair.secured) continue;
    const Proposal::Step step = repair.proposal.Next(view).value();
    repair.secured = std::holds_alternative<Proposal::Secured>(step);
    if (repair.secured) continue;
    for (const NodeId node : std::get<Proposal::AskToKeep>(step).nodes) {
      requests[node].runs.push_back({repair.proposal.entry(), repair.before.entry.Holders(),
                                     repair.proposal.MayDecline(node), repair.proposal.left_parts()});
      askers[node].push_back(&repair);
    }
  }
  for (const auto& [node, reply] : errand.AskEach(std::move(requests))) {
    const std::vector<Repair*>& asked = askers.at(node);
    if (reply && reply->size() == asked.size()) {
      for (std::size_t i = 0; i < asked.size(); ++i) asked[i]->OnOutcome(node, (*reply)[i]);
    } else {
      const Error error{ErrorKind::kUnavailable, reply ? "malformed reply" : reply.error().message};
      for (Repair& repair : repairs) repair.proposal.OnFailure(node, error);
    }
  }
  return !askers.empty();
}

// What to write in place of the entry, if anything.
std::optional<RunEntry> OutcomeOf(const Repair& repair) {
  RunEntry entry = repair.proposal.entry();
  if (repair.secured && entry.parts != repair.before.entry.parts) return entry;
  entry.parts = repair.before.entry.parts;
  if (repair.file_lost && GiveUpParts(entry)) return entry;
  return std::nullopt;
}

// The nodes that no longer hold some part.
std::vector<NodeId> Relieved(const RunEntry& before, const RunEntry& after) {
  if (before.parts.size() != after.parts.size()) return before.Holders();
  std::set<NodeId> nodes;
  for (std::size_t i = 0; i < before.parts.size(); ++i) {
    for (const NodeId node : NodesOf(before.parts[i].holders)) {
      if (std::ranges::count(after.parts[i].holders, node, &Member::node) == 0) nodes.insert(node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

// If the entry has changed meanwhile, its copies may only have moved, and the nodes that were asked have let go.
void Complain(const Catalog& catalog, const Repair& repair) {
  const RunId run = repair.before.entry.id;
  if (!repair.file_lost) return spdlog::debug("run {}: cannot repair it yet: {}", ToString(run), repair.trouble);
  const Result<StoredEntry> current = catalog.table.Read(run);
  if (current && current->revision == repair.before.revision) {
    spdlog::error("run {}: one of its files is lost on all its holders; run the job again", ToString(run));
  }
}

}  // namespace

Result<std::set<RunId>> RepairBatch(const Catalog& catalog, std::span<const RunId> runs, const std::set<NodeId>& lost,
                                    const std::stop_token& stop) {
  std::set<RunId> sound;
  std::vector<Repair> repairs;
  for (StoredEntry& stored : TRY(catalog.table.Read(runs))) {
    RunEntry next = stored.entry;
    ++next.version;
    if (NeedsRepair(next, *catalog.peers.view(), lost)) {
      repairs.push_back({std::move(stored), Proposal::ForRepair(std::move(next))});
    } else {
      sound.insert(next.id);
    }
  }
  Errand errand(catalog.peers, stop);
  for (int round = 0; round < kMostRounds && Advance(repairs, *catalog.peers.view(), errand);) ++round;

  std::vector<StoredEntry> outcomes;
  for (const Repair& repair : repairs) {
    if (std::optional<RunEntry> entry = OutcomeOf(repair))
      outcomes.push_back({*std::move(entry), repair.before.revision});
  }
  const std::set<RunId> written = TRY(catalog.table.Replace(std::move(outcomes)));
  for (const Repair& repair : repairs) {
    const RunId run = repair.before.entry.id;
    if (!written.contains(run)) {
      Complain(catalog, repair);
      continue;
    }
    sound.insert(run);
    catalog.peers.Tell(Relieved(repair.before.entry, *OutcomeOf(repair)), ReviewRun{run});
  }
  if (!repairs.empty())
    spdlog::info("repaired {} runs, and put off {}", written.size(), repairs.size() - written.size());
  return sound;
}

}  // namespace tine
