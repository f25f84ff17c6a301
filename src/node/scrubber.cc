#include "node/scrubber.h"

#include <spdlog/spdlog.h>

#include <unordered_map>

#include "base/wakeup.h"
#include "node/mend.h"
#include "run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kPassInterval = 10s;
constexpr int kRestPerWork = 100;

// What one pass has found.
struct Findings {
  std::unordered_map<Hash, bool> whole;  // By the file's root.
  bool any_damage = false;
};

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
  const MendRuns request{{{current && current->revision != 0 ? current->entry : TRY(held).entry}}};
  const MendRuns::Outcome outcome = Mend(catalog, request, stop).front();
  if (const auto* part = std::get_if<MendRuns::Unobtainable>(&outcome)) return std::unexpected(part->error);
  if (const Error* error = std::get_if<Error>(&outcome)) return std::unexpected(*error);
  spdlog::info("run {}: mended", ToString(run));
  return {};
}

}  // namespace

void Scrub(const Catalog& catalog, const std::stop_token& stop) {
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
