#include "cluster/node/progress_caretaker.h"

#include <spdlog/spdlog.h>

#include "base/threads.h"
#include "cluster/node/progress_source.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Most leads have begun to compute by then.
constexpr auto kBeforeTry = 1s;

// Returns once it is stopped, or has to begin afresh.
Result<> LookAfter(const Catalog& catalog, ProgressKeeper::EntryHooks hooks, const std::stop_token& stop) {
  const RunEntry entry = hooks.read();
  if (!entry.progress) return {};
  ProgressSource source(catalog, *entry.progress, [](std::span<const NodeId> /*holders*/) {}, stop);
  std::atomic<bool> has_dropped_files = false;
  hooks.start_again = [&] { has_dropped_files = true; };
  hooks.on_stored = nullptr;
  Hold hold(catalog.vault);
  RunPacks packs(catalog, entry.id);
  ProgressKeeper::Snapshot snapshot{.count = 1, .log_appends = entry.progress->log_appends};
  ProgressKeeper keeper(catalog, packs, std::move(hooks), [&](BlobSink& /*sink*/) { return snapshot; });
  SavedProgress saved = TRY(keeper.Load(*entry.progress, source));
  // New holders fetch these from the lead.
  for (const FileRef& file : saved.Files()) TRY(CopyOutput({.contents = file}, source, hold));
  snapshot.quick_answers = TRY(saved.ReadQuickAnswers(source));
  snapshot.published = std::move(saved.published);
  snapshot.cpu_shares = std::move(saved.cpu_shares);
  std::ignore = keeper.MayShow(snapshot.count);  // That starts it.
  while (!has_dropped_files && Sleep(kBeforeTry, stop)) keeper.Tick(snapshot.count);
  return {};
}

}  // namespace

std::jthread LookAfterProgress(const Catalog& catalog, ProgressKeeper::EntryHooks entry) {
  if (!entry.read().progress) return {};
  return StartThread([&catalog, entry = std::move(entry)](const std::stop_token& stop) {
    while (Sleep(kBeforeTry, stop)) {
      const Result<> done = LookAfter(catalog, entry, stop);
      if (!done)
        spdlog::debug("run {}: its progress is not repaired: {}", ToString(entry.read().id), done.error().message);
    }
  });
}

}  // namespace tine
