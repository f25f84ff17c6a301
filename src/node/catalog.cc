#include "node/catalog.h"

#include "catalog/proposal.h"
#include "catalog/transfer.h"
#include "node/pull.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// The record, then the files that it names, and then what a damaged index of one of those had hidden.
constexpr int kFetchingRounds = 3;

void Perform(const Proposal::AskToKeep& ask, Proposal& proposal, Courier& courier) {
  auto replies = courier.AskAll(ask.nodes, KeepRun{proposal.entry()});
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (replies[i]) proposal.OnAnswer(ask.nodes[i], *std::move(replies[i]));
    if (!replies[i]) proposal.OnFailure(ask.nodes[i], replies[i].error());
  }
}

Result<> Perform(const Proposal::Copy& copy, Proposal& proposal, Courier& courier, BlobSource& source) {
  const Result<Failures> failures = PushFiles(courier, copy.nodes, copy.files, source);
  if (!failures && failures.error().kind != ErrorKind::kUnavailable) {
    return Fail(ErrorKind::kNotFound, "one of the run's files is lost: {}", failures.error().message);
  }
  for (const auto& [node, error] : TRY(failures)) proposal.OnFailure(node, error);
  return {};
}

// The holders of the file's own part come first.
std::vector<NodeId> SourcesOf(const FileRef& file, const MendRuns::Run& run, const ClusterView& view) {
  const auto found = std::ranges::find(run.entry.parts, file, &Part::file);
  const Part& part = found != run.entry.parts.end() ? *found : *run.entry.results();
  return view.LiveFirst(NodesOf(part.holders), view.LiveFirst(run.sources, run.entry.Holders()));
}

bool Lacks(const Result<Holdings::Stock>& stock) { return stock && !stock->lacking.empty(); }

// Each stock belongs to the run in its place. One whose file cannot be had becomes that error.
void FetchLacking(const Catalog& catalog, std::span<const MendRuns::Run> runs,
                  std::span<Result<Holdings::Stock>> stocks, Errand& errand) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::vector<WantedFile> wanted;
  std::map<Hash, std::size_t> places;  // In `wanted`, where a file that runs share is only once.
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (!Lacks(stocks[i])) continue;
    catalog.holdings.Expect(stocks[i]->lacking, After(0s));
    for (const FileRef& file : stocks[i]->lacking) {
      const auto [place, is_new] = places.try_emplace(file.root, wanted.size());
      if (is_new) wanted.push_back({file});
      std::vector<NodeId>& sources = wanted[place->second].sources;
      sources = view->LiveFirst(std::move(sources), SourcesOf(file, runs[i], *view));
      std::erase(sources, catalog.peers.self());
    }
  }
  const Result<std::vector<Result<>>> outcomes = PullFiles(errand, wanted, catalog.vault);
  for (Result<Holdings::Stock>& stock : stocks) {
    for (std::size_t i = 0; stock && i < stock->lacking.size(); ++i) {
      const Result<> outcome =
          outcomes ? (*outcomes)[places.at(stock->lacking[i].root)] : std::unexpected(outcomes.error());
      if (!outcome) stock = std::unexpected(outcome.error());
    }
  }
}

// The runs go through each step together, since a step waits for the disk once however many files it has.
std::vector<Result<Holdings::Stock>> FetchShares(const Catalog& catalog, std::span<const MendRuns::Run> runs,
                                                 Errand& errand) {
  std::vector<RunEntry> entries;
  for (const MendRuns::Run& run : runs) entries.push_back(run.entry);
  std::vector<Result<Holdings::Stock>> stocks = catalog.holdings.TakeStock(entries);
  for (int round = 0; round < kFetchingRounds && std::ranges::any_of(stocks, Lacks); ++round) {
    FetchLacking(catalog, runs, stocks, errand);
    std::vector<Result<Holdings::Stock>> afterwards = catalog.holdings.TakeStock(entries);
    for (std::size_t i = 0; i < stocks.size(); ++i) {
      if (stocks[i]) stocks[i] = std::move(afterwards[i]);
    }
  }
  std::ranges::replace_if(stocks, Lacks,
                          Fail(ErrorKind::kUnavailable, "{} does not keep what it fetches; check its disk",
                               ToString(catalog.peers.self())));
  return stocks;
}

}  // namespace

Result<> Catalog::Secure(RunEntry& entry, const std::stop_token& stop, const Failures& failures) const {
  Errand errand(peers, stop);
  Proposal proposal(entry);
  for (const auto& [node, error] : failures) proposal.OnFailure(node, error);
  while (!stop.stop_requested()) {
    const Proposal::Step step = TRY(proposal.Next(*peers.view()));
    if (const auto* ask = std::get_if<Proposal::AskToKeep>(&step)) {
      Perform(*ask, proposal, errand);
    } else if (const auto* copy = std::get_if<Proposal::Copy>(&step)) {
      RemoteBlobs source(errand, peers.view()->LiveFirst(entry.Holders(), proposal.entry().Holders()), &vault);
      TRY(Perform(*copy, proposal, errand, source));
    } else {
      entry = proposal.entry();
      return {};
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

MendRuns::Reply Catalog::Mend(const MendRuns& request, const std::stop_token& stop) const {
  MendRuns::Reply errors;
  std::vector<Holdings::Stock> whole;
  Errand errand(peers, stop);
  for (Result<Holdings::Stock>& stock : FetchShares(*this, request.runs, errand)) {
    errors.push_back(stock ? std::nullopt : std::optional(stock.error()));
    if (stock) whole.push_back(*std::move(stock));
  }
  if (const Result<> pinned = holdings.Pin(whole); !pinned)
    std::ranges::replace_if(errors, std::logical_not(), pinned.error());
  return errors;
}

void Catalog::TellLeadOf(const StoredEntry& stored) const {
  peers.Tell({&stored.entry.lead.node, 1}, TellLead{stored});
}

}  // namespace tine
