#include "cluster/node/mend.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/pull.h"
#include "cluster/node/room.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// The record, then the files that it names, and then what a damaged index of one of those had hidden.
constexpr int kFetchingRounds = 3;
// To move a run costs each of its holders a new manifest, which is about as much work as to fetch this.
constexpr std::uint64_t kMostBytesNotDeclined = 128 << 10;

// The entry as if only those parts had holders that are left, have several files, and are not proved to be on `node`.
RunEntry OnlyPartsToSalvage(const MendRuns::Run& run, NodeId node, const ClusterView& view) {
  const auto is_proof = [&](const Member& holder) { return holder.node == node && view.IsLive(holder); };
  RunEntry entry = run.entry;
  for (std::uint32_t i = 0; i < entry.parts.size(); ++i) {
    Part& part = entry.parts[i];
    const bool is_left = std::ranges::count(run.left_parts, i) > 0;
    if (!is_left || !part.names_files() || std::ranges::any_of(part.holders, is_proof)) part.holders.clear();
  }
  return entry;
}

// Which part puts the file in the node's share. Its `vault` has the list that names it, if one does.
std::uint32_t PartWith(const FileRef& file, const RunEntry& entry, NodeId node, Vault& vault) {
  std::uint32_t suspect = 0;
  for (std::uint32_t i = 0; i < entry.parts.size(); ++i) {
    const Part& part = entry.parts[i];
    if (std::ranges::count(part.holders, node, &Member::node) == 0) continue;
    if (part.file == file) return i;
    if (part.role == GroupOf(file) || part.is_packs()) {
      const Result<std::vector<FileRef>> files = ListFiles(part, vault);
      if (files ? std::ranges::count(*files, file) > 0 : part.is_group()) return i;
    }
    if (part.is_results()) suspect = i;
  }
  return suspect;
}

// The holders of the part come first. One that has been removed will never answer, so it has nothing.
std::vector<NodeId> SourcesOf(std::uint32_t part, const MendRuns::Run& run, const ClusterView& view) {
  std::vector<NodeId> sources =
      view.LiveFirst(NodesOf(run.entry.parts[part].holders), view.LiveFirst(run.sources, run.entry.Holders()));
  std::erase_if(sources, [&](NodeId node) { return view.removed.contains(node); });
  return sources;
}

// One call of Mend. The runs go through each step together, since a step waits for the disk once however many files it
// has. A run leaves `open_` as soon as it has failed or is declined.
class Mending {
 public:
  Mending(const Catalog& catalog, std::span<const MendRuns::Run> runs, const std::stop_token& stop)
      : catalog_(catalog), runs_(runs), errand_(catalog.peers, stop), outcomes_(runs.size()) {
    for (std::size_t run = 0; run < runs.size(); ++run)
      open_[run] = {WithoutLeftParts(runs[run].entry, runs[run].left_parts)};
    // A node that mends its own copy is credited with nothing, and has reason to read it all.
    for (const auto& [run, stock] : open_) {
      if (!runs[run].credited.empty()) still_proved_[run] = catalog.holdings.StillProved(stock.entry);
      unread_.insert(still_proved_[run].begin(), still_proved_[run].end());
    }
    proved_ = unread_;
  }

  MendRuns::Reply Run() {
    for (int round = 0; TakeStock() && round < kFetchingRounds; ++round) {
      DeclineTheBulky();
      for (auto& [run, refusal] : TakeOutWhatCannotFit(open_)) outcomes_[run] = std::move(refusal);
      FetchLacking();
    }
    CloseIf([&](std::size_t /*run*/, const Holdings::Stock& stock) -> std::optional<MendRuns::Outcome> {
      if (stock.lacking.empty()) return std::nullopt;
      return Error{ErrorKind::kUnavailable, ToString(self_) + " does not keep what it fetches; check its disk"};
    });
    SalvageLeftParts();
    std::vector<Holdings::Stock> whole;
    for (auto& [run, stock] : open_) whole.push_back({runs_[run].entry, std::move(stock.files)});
    if (const Result<> pinned = catalog_.holdings.Pin(whole); !pinned) {
      for (const auto& [run, stock] : open_) outcomes_[run] = pinned.error();
    }
    if (fetched_files_ > 0) spdlog::info("fetched {} files, {} KiB, for repair", fetched_files_, fetched_bytes_ >> 10);
    return std::move(outcomes_);
  }

 private:
  // Whether anything is lacking.
  bool TakeStock() {
    std::vector<RunEntry> entries;
    for (const auto& [run, stock] : open_) entries.push_back(stock.entry);
    std::vector<Result<Holdings::Stock>> stocks = catalog_.holdings.TakeStock(entries, {}, proved_);
    auto next = stocks.begin();
    bool lacks = false;
    CloseIf([&](std::size_t /*run*/, Holdings::Stock& stock) -> std::optional<MendRuns::Outcome> {
      Result<Holdings::Stock>& taken = *next++;
      if (!taken) return taken.error();
      stock = *std::move(taken);
      lacks |= !stock.lacking.empty();
      return std::nullopt;
    });
    for (const auto& [run, stock] : open_) proved_.insert(stock.files.begin(), stock.files.end());
    for (const auto& [run, stock] : open_) {
      for (const FileRef& file : stock.lacking) proved_.erase(file);
    }
    return DoubtSharedFiles() ? TakeStock() : lacks;
  }

  // One run's proof of a file does not do for another. Which files a run has may be known only once its record has
  // come.
  bool DoubtSharedFiles() {
    const std::size_t before = unread_.size();
    for (const auto& [run, stock] : open_) {
      for (const FileRef& file : stock.files) {
        if (!still_proved_[run].contains(file) && unread_.erase(file) > 0) proved_.erase(file);
      }
    }
    return unread_.size() < before;
  }

  // Runs that share a file share its cost. A file whose root is here is only damaged, and costs next to nothing.
  void DeclineTheBulky() {
    std::map<FileRef, std::uint64_t> sharers;
    for (const auto& [run, stock] : open_) {
      for (const FileRef& file : stock.lacking) ++sharers[file];
    }
    CloseIf([&](std::size_t run, const Holdings::Stock& stock) -> std::optional<MendRuns::Outcome> {
      std::uint64_t bytes = 0;
      for (const FileRef& file : stock.lacking) {
        if (!catalog_.vault.Contains(file.root).value_or(false)) bytes += file.size / sharers.at(file);
      }
      if (runs_[run].may_decline && bytes > kMostBytesNotDeclined) return MendRuns::Declined();
      return std::nullopt;
    });
  }

  using Stocks = std::map<std::size_t, Holdings::Stock>;  // By their places in `runs_`.

  // Part of a copy is of no use, and would take the room of jobs that fit. Returns why, for each.
  std::map<std::size_t, Error> TakeOutWhatCannotFit(Stocks& stocks) {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    RoomBudget room(self_, catalog_.vault);
    std::map<std::size_t, Error> refusals;
    for (const auto& [run, stock] : stocks) {
      if (stock.lacking.empty()) continue;
      std::vector<NodeId> sources = view->LiveFirst(runs_[run].sources, runs_[run].entry.Holders());
      std::erase_if(sources, [&](NodeId node) { return node == self_ || !view->live.contains(node); });
      RemoteBlobs indexes(errand_, std::move(sources), &catalog_.vault);
      if (const Result<> fits = room.Take(stock.lacking, indexes); !fits) refusals.emplace(run, fits.error());
    }
    for (const auto& [run, refusal] : refusals) stocks.erase(run);
    return refusals;
  }

  // Asks only those of their sources that `may_ask` allows. Returns how it went for each file that they lack.
  Result<std::map<FileRef, Result<>>> Fetch(const Stocks& stocks, const std::function<bool(NodeId)>& may_ask) {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    std::vector<WantedFile> wanted;
    std::map<FileRef, std::size_t> places;  // In `wanted`, where a file that runs share is only once.
    for (const auto& [run, stock] : stocks) {
      catalog_.holdings.ExpectRepair(stock.lacking, After(0s));
      for (const FileRef& file : stock.lacking) {
        const auto [place, is_new] = places.try_emplace(file, wanted.size());
        if (is_new) wanted.push_back({file});
        std::vector<NodeId>& sources = wanted[place->second].sources;
        sources = view->LiveFirst(std::move(sources),
                                  SourcesOf(PartWith(file, stock.entry, self_, catalog_.vault), runs_[run], *view));
        std::erase_if(sources, [&](NodeId node) { return node == self_ || !may_ask(node); });
      }
    }
    const std::vector<Result<>> pulled = TRY(PullFiles(errand_, wanted, catalog_.vault));
    std::map<FileRef, Result<>> outcomes;
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      if (pulled[i]) ++fetched_files_, fetched_bytes_ += wanted[i].file.size;
      outcomes.emplace(wanted[i].file, pulled[i]);
    }
    return outcomes;
  }

  void FetchLacking() {
    const auto pulled = Fetch(open_, [](NodeId /*source*/) { return true; });
    CloseIf([&](std::size_t /*run*/, const Holdings::Stock& stock) -> std::optional<MendRuns::Outcome> {
      for (const FileRef& file : stock.lacking) {
        if (!pulled) return pulled.error();
        const Result<>& outcome = pulled->at(file);
        if (!outcome)
          return MendRuns::Unobtainable{PartWith(file, stock.entry, self_, catalog_.vault), outcome.error()};
      }
      return std::nullopt;
    });
  }

  // One file that is lost must not take the others of its part with it. So each open run's stock gains all that can be
  // had of the parts that are left, from sources for which nobody need wait.
  void SalvageLeftParts() {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    const auto answers = [&](NodeId node) { return view->live.contains(node) && !view->silent.contains(node); };
    Stocks left;
    for (int round = 0;; ++round) {
      for (const auto& [run, stock] : open_) {
        if (runs_[run].left_parts.empty()) continue;
        const RunEntry entry = OnlyPartsToSalvage(runs_[run], self_, *view);
        Result<Holdings::Stock> taken = catalog_.holdings.TakeStock({&entry, 1}).front();
        if (taken) left[run] = *std::move(taken);
      }
      const std::size_t fetched_before = fetched_files_;
      if (left.empty() || round == kFetchingRounds) break;
      Stocks fitting = left;
      TakeOutWhatCannotFit(fitting);
      if (!Fetch(fitting, answers) || fetched_files_ == fetched_before) break;
    }
    for (const auto& [run, stock] : left) {
      const std::set<FileRef> lacking(stock.lacking.begin(), stock.lacking.end());
      std::ranges::copy_if(stock.files, std::back_inserter(open_.at(run).files),
                           [&](const FileRef& file) { return !lacking.contains(file); });
    }
  }

  // Calls `judge` with each open run in order, and closes those to which it gives an outcome.
  void CloseIf(const std::function<std::optional<MendRuns::Outcome>(std::size_t, Holdings::Stock&)>& judge) {
    for (auto open = open_.begin(); open != open_.end();) {
      std::optional<MendRuns::Outcome> outcome = judge(open->first, open->second);
      if (outcome) outcomes_[open->first] = *outcome;
      open = outcome ? open_.erase(open) : std::next(open);
    }
  }

  const Catalog& catalog_;
  const NodeId self_ = catalog_.peers.self();
  const std::span<const MendRuns::Run> runs_;
  Errand errand_;
  Stocks open_;
  std::map<std::size_t, std::set<FileRef>> still_proved_;
  std::set<FileRef> unread_;  // Those of them that no other run needs to have read.
  std::set<FileRef> proved_;  // These are not read again in each round.
  MendRuns::Reply outcomes_;
  std::size_t fetched_files_ = 0;
  std::uint64_t fetched_bytes_ = 0;
};

}  // namespace

MendRuns::Reply Mend(const Catalog& catalog, const MendRuns& request, const std::stop_token& stop) {
  return Mending(catalog, request.runs, stop).Run();
}

}  // namespace tine
