#include "cluster/node/gauge.h"

#include <unistd.h>

#include <climits>
#include <fstream>

namespace tine {
namespace {

std::string HostName() {
  char name[HOST_NAME_MAX + 1] = {};
  gethostname(name, HOST_NAME_MAX);
  return name;
}

std::uint64_t ResidentBytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

NodeLoad Gauge::Read() const {
  const auto [led, queued] = leads.Count();
  const health::Verdicts verdicts = catalog.peers.health().verdicts();
  const auto count = [&](health::Standing standing) -> std::uint64_t {
    return std::ranges::count(verdicts, standing, [](const auto& entry) { return entry.second.standing; });
  };
  const VaultLoad vault{.failed = !catalog.vault.state(),
                        .failures = disk_watcher.failures(),
                        .scrubbed_bytes = scrubber.bytes(),
                        .scrub_passes = scrubber.passes(),
                        .scrub_errors = scrubber.errors(),
                        .scrub_age = scrubber.pass_age(),
                        .proved_bytes = catalog.holdings.proofs().bytes_read(),
                        .damaged_blobs = catalog.vault.damaged_blobs(),
                        .damaged_copies = mender.damaged_copies(),
                        .mended_copies = mender.mended_copies(),
                        .runs_short_of_copies = repairer.short_runs()};
  return {.host = HostName(),
          .vault = vault,
          .work = engine.workload(),
          .runs_led = led,
          .runs_queued = queued,
          .runs_to_repair = repairer.backlog(),
          .live_nodes = catalog.peers.view()->live.size(),
          .memory_budget_bytes = memory_budget_bytes,
          .resident_bytes = ResidentBytes(),
          .free_disk_bytes = catalog.vault.FreeBytes(),
          .disk_wait = catalog.peers.health().disk_wait(),
          .slow_nodes = count(health::Standing::kSlow),
          .failed_nodes = count(health::Standing::kFailed),
          .runs_in_bin = catalog.bin.size().runs,
          .bytes_in_bin = catalog.bin.size().bytes,
          .unreadable_entries = catalog.table.unreadable_count()};
}

}  // namespace tine
