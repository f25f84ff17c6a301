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

NodeLoad ReadWorkload(Engine& engine, const Peers& peers, std::uint64_t memory_budget_bytes) {
  return {.host = HostName(),
          .work = engine.workload(),
          .live_nodes = peers.view()->live.size(),
          .memory_budget_bytes = memory_budget_bytes,
          .resident_bytes = ResidentBytes(),
          .disk_wait = peers.health().disk_wait()};
}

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
  NodeLoad load = ReadWorkload(engine, catalog.peers, memory_budget_bytes);
  load.vault = vault;
  load.runs_led = led;
  load.runs_queued = queued;
  load.runs_to_repair = repairer.backlog();
  load.free_disk_bytes = catalog.vault.FreeBytes();
  load.slow_nodes = count(health::Standing::kSlow);
  load.failed_nodes = count(health::Standing::kFailed);
  load.runs_in_bin = catalog.bin.size().runs;
  load.bytes_in_bin = catalog.bin.size().bytes;
  load.unreadable_entries = catalog.table.unreadable_count();
  return load;
}

}  // namespace tine
