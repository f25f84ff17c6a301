#include "node/scrubber.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <numeric>
#include <thread>
#include <unordered_map>

#include "catalog/transfer.h"
#include "node/wakeup.h"
#include "run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kPassInterval = 10s;
constexpr int kRestPerWork = 100;
// The record, then the files that it names, and then there is nothing lacking.
constexpr int kMendingRounds = 4;
constexpr int kCatchUpThreads = 8;
constexpr auto kCatchUpPause = 500ms;
// The last holder of a run may be out of reach for a while, so it goes on trying, less often, for some minutes. What is
// still lacking then is left to the stewards.
constexpr int kQuickCatchUpRounds = 8;
constexpr auto kLongCatchUpPause = 3000ms;
constexpr int kCatchUpRounds = 60;

// What one pass has found.
struct Findings {
  std::unordered_map<Hash, bool> whole;  // By the file's root.
  bool any_damage = false;
};

Result<> Mend(const Catalog& catalog, const RunEntry& entry, const std::stop_token& stop) {
  Errand errand(catalog.peers, stop);
  RemoteBlobs source(errand, catalog.peers.view()->LiveFirst(entry.Holders()));
  for (int round = 0; round < kMendingRounds; ++round) {
    const std::vector<FileRef> lacking = TRY(catalog.holdings.Keep(entry));
    if (lacking.empty()) return {};
    catalog.holdings.Expect(lacking, After(0s));
    for (const FileRef& file : lacking) TRY(catalog.vault.CopyFile(file, source));
  }
  return Fail(ErrorKind::kUnavailable, "the disk does not keep what is written to it");
}

Result<> ScrubRun(const Catalog& catalog, RunId run, Findings& findings, const std::stop_token& stop) {
  const Result<Holdings::Held> held = catalog.holdings.Find(run);
  if (!held && held.error().kind == ErrorKind::kNotFound) return {};
  const auto is_damaged = [&](const FileRef& file) {
    const auto [finding, is_new] = findings.whole.try_emplace(file.root);
    if (is_new) finding->second = catalog.holdings.Scrub(file);
    return !finding->second;
  };
  if (held && std::ranges::count_if(held->pins, is_damaged) == 0) return {};

  findings.any_damage = true;
  spdlog::warn("run {}: the copy here is damaged", ToString(run));
  const Result<StoredEntry> current = catalog.table.Read(run);
  TRY(Mend(catalog, current && current->revision != 0 ? current->entry : TRY(held).entry, stop));
  spdlog::info("run {}: mended", ToString(run));
  return {};
}

// Returns whether nothing is lacking any more.
bool MendWhatIsLacking(const Catalog& catalog, const std::vector<StoredEntry>& runs, const std::stop_token& stop) {
  std::atomic<std::size_t> next = 0, mended = 0, failed = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < runs.size() && !stop.stop_requested(); i = next++) {
      const RunEntry& entry = runs[i].entry;
      if (entry.stage != RunStage::kSettled || catalog.holdings.HasShare(entry).value_or(false)) continue;
      ++(Mend(catalog, entry, stop) ? mended : failed);
    }
  };
  std::vector<std::jthread> threads;
  for (int i = 0; i < kCatchUpThreads; ++i) threads.emplace_back(work);
  threads.clear();
  if (mended + failed > 0) spdlog::info("caught up on {} runs, and could not on {}", mended.load(), failed.load());
  return failed == 0;
}

// The stewards would get to it, but only in turn with every run of every node that has merely restarted, each of which
// costs a write to etcd. Here, only what is really missing costs anything.
void CatchUp(const Catalog& catalog, const std::stop_token& stop) {
  std::vector<unsigned> shards(RunTable::kShards);
  std::iota(shards.begin(), shards.end(), 0);
  for (int rounds = 0;
       rounds < kCatchUpRounds && Sleep(rounds < kQuickCatchUpRounds ? kCatchUpPause : kLongCatchUpPause, stop);) {
    if (catalog.peers.view()->live.empty()) continue;
    const Result<std::vector<StoredEntry>> runs = catalog.table.List(shards, RunTable::Scope::kAll);
    if (!runs) continue;
    if (MendWhatIsLacking(catalog, *runs, stop)) return;
    ++rounds;
  }
}

}  // namespace

void Scrub(const Catalog& catalog, const std::stop_token& stop) {
  CatchUp(catalog, stop);
  while (Sleep(kPassInterval, stop)) {
    Findings findings;
    for (const RunId run : catalog.holdings.List().value_or(std::vector<RunId>())) {
      const Deadline start = After(0s);
      const Result<> scrubbed = ScrubRun(catalog, run, findings, stop);
      if (!scrubbed) spdlog::error("run {}: cannot mend it: {}", ToString(run), scrubbed.error().message);
      // Having found damage, it hurries to find the rest.
      if (!Sleep(findings.any_damage ? 0s : (After(0s) - start) * kRestPerWork, stop)) return;
    }
  }
}

}  // namespace tine
