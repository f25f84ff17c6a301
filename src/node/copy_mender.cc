#include "node/copy_mender.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "node/mend.h"
#include "run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 1s;
constexpr auto kRetryInterval = 10s;
constexpr std::size_t kPacksPerRound = 512;  // 4 GiB of them.
constexpr std::size_t kRunsPerMend = 128;

bool HasPart(Vault& vault, const Part& part) {
  const Result<std::vector<FileRef>> files = ListFiles(part, vault);
  return files && vault.Lacking(*files) == std::vector<FileRef>();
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
  std::vector<MendRuns::Run> runs;
  bool etcd_answers = true;
  for (const RunId run : damaged_) {
    const Result<RunEntry> entry = etcd_answers ? Disown(run) : NoSuchRun(ToString(run));
    if (!entry && entry.error().kind != ErrorKind::kNotFound) {
      spdlog::error("run {}: cannot tell etcd that the copy here is damaged: {}", ToString(run), entry.error().message);
      etcd_answers = false;
    }
    if (entry) collector_.Hint(run);  // The damaged file may no longer be this node's to keep.
    if (entry && entry->stage != RunStage::kRemoved) runs.push_back({*entry});
    // Mending does not need etcd.
    if (const Result<Holdings::Held> held = catalog_.holdings.Find(run); held && !entry) runs.push_back({held->entry});
    if (stop.stop_requested()) return {};
  }
  if (!damaged_.empty()) catalog_.AskForRepair();
  fetcher_.Post([this, runs = std::move(runs), stop] { Fetch(runs, stop); });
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

Result<RunEntry> CopyMender::Disown(RunId run) {
  const StoredEntry current = TRY(catalog_.table.Read(run));
  if (current.revision == 0) return NoSuchRun(ToString(run));
  const auto disown = [&](RunEntry& entry) -> Result<bool> {
    bool changed = false;
    for (Part& part : entry.parts) {
      const auto self = std::ranges::find(part.holders, catalog_.peers.self(), &Member::node);
      if (self == part.holders.end() || self->incarnation == kUnproven || HasPart(catalog_.vault, part)) continue;
      self->incarnation = kUnproven;
      changed = true;
    }
    return changed;
  };
  return TRY(catalog_.table.Update(current, disown)).entry;
}

void CopyMender::Fetch(std::span<const MendRuns::Run> runs, const std::stop_token& stop) const {
  for (std::size_t first = 0; first < runs.size(); first += kRunsPerMend) {
    const auto some = runs.subspan(first, std::min(kRunsPerMend, runs.size() - first));
    const MendRuns::Reply outcomes = Mend(catalog_, {{some.begin(), some.end()}}, stop);
    for (std::size_t i = 0; i < outcomes.size() && !stop.stop_requested(); ++i) {
      const auto* unobtainable = std::get_if<MendRuns::Unobtainable>(&outcomes[i]);
      const Error* error = unobtainable != nullptr ? &unobtainable->error : std::get_if<Error>(&outcomes[i]);
      if (error != nullptr) spdlog::error("run {}: cannot mend it: {}", ToString(some[i].entry.id), error->message);
    }
  }
}

}  // namespace tine
