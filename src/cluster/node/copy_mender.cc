#include "cluster/node/copy_mender.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "cluster/node/mend.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 1s;
constexpr auto kRetryInterval = 10s;
constexpr std::size_t kPacksPerRound = 512;  // 4 GiB of them.
constexpr std::size_t kRunsAtOnce = 128;

bool HasPart(Vault& vault, const Part& part) {
  const Result<std::vector<FileRef>> files = ListFiles(part, vault);
  return files && vault.Lacking(*files) == std::vector<FileRef>();
}

// Marks as unproven each part that `self` is said to hold and does not. Returns whether there was any.
bool Disown(RunEntry& entry, NodeId self, Vault& vault) {
  bool changed = false;
  for (Part& part : entry.parts) {
    const auto holder = std::ranges::find(part.holders, self, &Member::node);
    if (holder == part.holders.end() || holder->incarnation == kUnproven || HasPart(vault, part)) continue;
    holder->incarnation = kUnproven;
    changed = true;
  }
  return changed;
}

// By etcd's entries, as far as they are `listed`. But mending does not need etcd.
std::vector<MendRuns::Run> ToMend(std::span<const RunId> ids, const std::vector<StoredEntry>& listed,
                                  Holdings& holdings) {
  std::vector<MendRuns::Run> runs;
  for (const RunId run : ids) {
    const auto found = std::ranges::find(listed, run, [](const StoredEntry& stored) { return stored.entry.id; });
    if (found != listed.end() && found->revision != 0) {
      if (found->entry.stage != RunStage::kRemoved) runs.push_back({found->entry});
    } else if (const Result<Holdings::Held> held = holdings.Find(run)) {
      runs.push_back({held->entry});
    }
  }
  return runs;
}

}  // namespace

CopyMender::CopyMender(const Catalog& catalog, Collector& collector)
    : catalog_(catalog), collector_(collector), thread_(std::bind_front(&CopyMender::Run, this)) {}

void CopyMender::Run(const std::stop_token& stop) {
  while (Sleep(kRoundInterval, stop)) {
    if (!catalog_.vault.state()) continue;  // Then none of its copies counts.
    if (const Result<> done = Round(stop); !done) spdlog::error("cannot look for damage: {}", done.error().message);
  }
}

Result<> CopyMender::Round(const std::stop_token& stop) {
  next_packs_ = TRY(catalog_.vault.CheckPackSizes(next_packs_, kPacksPerRound));
  const std::uint64_t damaged_blobs = catalog_.vault.damaged_blobs();
  if (damaged_blobs == damaged_blobs_ && damaged_.empty()) return {};
  TRY(ListDamage());
  if (std::exchange(damaged_blobs_, damaged_blobs) == damaged_blobs && !Passed(next_try_)) return {};

  // Each try disowns them again, since a repair that was under way may have listed them as proven.
  const Result<> disowned = DisownAll(stop);
  if (!disowned) spdlog::error("cannot tell etcd that copies here are damaged: {}", disowned.error().message);
  if (stop.stop_requested()) return {};
  if (!damaged_.empty()) catalog_.AskForRepair();
  fetcher_.Post([this, runs = std::vector(damaged_.begin(), damaged_.end()), has_etcd = disowned.has_value(), stop] {
    Fetch(runs, has_etcd, stop);
  });
  next_try_ = After(kRetryInterval);
  return {};
}

Result<> CopyMender::ListDamage() {
  const std::vector<RunId> listed = TRY(catalog_.vault.ListDamagedRuns());
  const std::set<RunId> before = std::exchange(damaged_, {listed.begin(), listed.end()});
  damaged_copies_ = damaged_.size();
  for (const RunId run : damaged_) {
    if (!before.contains(run)) spdlog::warn("run {}: the copy here is damaged; check the disk", ToString(run));
  }
  for (const RunId run : before) {
    if (damaged_.contains(run) || !catalog_.holdings.Find(run)) continue;
    ++mended_copies_;
    spdlog::info("run {}: mended", ToString(run));
  }
  return {};
}

// Many at a time, since one damaged chunk of a program damages every run of it.
Result<> CopyMender::DisownAll(const std::stop_token& stop) {
  const auto disown = [&](const StoredEntry& read) -> std::optional<RunEntry> {
    RunEntry entry = read.entry;
    if (read.revision == 0 || !Disown(entry, catalog_.peers.self(), catalog_.vault)) return std::nullopt;
    ++entry.version;
    return entry;
  };
  TRY(catalog_.table.UpdateAll({damaged_.begin(), damaged_.end()}, disown, stop));
  for (const RunId run : damaged_) collector_.Hint(run);  // The damaged file may no longer be this node's to keep.
  return {};
}

void CopyMender::Fetch(std::span<const RunId> runs, bool has_etcd, const std::stop_token& stop) const {
  for (std::size_t first = 0; first < runs.size() && !stop.stop_requested(); first += kRunsAtOnce) {
    const auto ids = runs.subspan(first, std::min(kRunsAtOnce, runs.size() - first));
    Result<std::vector<StoredEntry>> listed;
    if (has_etcd) listed = catalog_.table.Read(ids);
    has_etcd &= listed.has_value();
    const std::vector<MendRuns::Run> some = ToMend(ids, listed.value_or(std::vector<StoredEntry>()), catalog_.holdings);
    const MendRuns::Reply outcomes = Mend(catalog_, {some}, stop);
    for (std::size_t i = 0; i < outcomes.size() && !stop.stop_requested(); ++i) {
      const auto* unobtainable = std::get_if<MendRuns::Unobtainable>(&outcomes[i]);
      const Error* error = unobtainable != nullptr ? &unobtainable->error : std::get_if<Error>(&outcomes[i]);
      if (error != nullptr) spdlog::error("run {}: cannot mend it: {}", ToString(some[i].entry.id), error->message);
    }
  }
}

}  // namespace tine
