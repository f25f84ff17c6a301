// Stores many small finished runs in a cluster on this host, far faster than jobs could. See stored_runs.py.
//
//   seed_runs entries CLUSTER RUNS   with the nodes up: writes the runs' entries to etcd, and to CLUSTER/seeded
//   seed_runs vaults CLUSTER RUNS    with the nodes down: gives each its share of those
#include <fcntl.h>

#include <iostream>
#include <random>

#include "base/small_file.h"
#include "base/worker_pool.h"
#include "cluster/catalog/run_table.h"
#include "cluster/config/cluster_folder.h"
#include "cluster/config/data_folder.h"
#include "cluster/etcd/client.h"
#include "cluster/etcd/roster.h"
#include "cluster/etcd/sealed_store.h"
#include "data/store/memory_blobs.h"
#include "runs/run/run_id.h"
#include "runs/vault/vault.h"

namespace tine {
namespace {

constexpr std::size_t kRunsPerNight = 900;  // They share a program.
constexpr std::size_t kRunsAtOnce = 512;
constexpr std::size_t kThreads = 4;

Result<FileRef> Noise(BlobSink& sink, std::uint64_t seed, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::mt19937_64(seed));
  return WriteFile(sink, bytes);
}

Result<FileRef> ProgramOf(std::size_t number, BlobSink& sink) {
  return Noise(sink, ~(number / kRunsPerNight), 256 << 10);
}

Result<FileRef> ResultsOf(std::size_t number, BlobSink& sink) {
  RunRecord record{.status = RunStatus::kOk};
  std::uint64_t seed = 4 * number;
  for (FileRef* file : {&record.stdout_text, &record.text_spans, &record.steps, &record.stats.timeline}) {
    *file = TRY(Noise(sink, seed++, 200));
  }
  return SavedResults{std::move(record)}.Save(sink);
}

// One night's runs end each day, and the last night has just ended.
Result<std::vector<RunEntry>> MakeEntries(std::size_t count, const ClusterView& view, etcd::Era era) {
  std::vector<RunEntry> entries;
  Part program;
  for (std::size_t number = 0; number < count; ++number) {
    MemoryBlobs blobs;
    if (number % kRunsPerNight == 0) program.file = TRY(ProgramOf(number, blobs));
    program.holders = Place(view, KeyOf(program.file));
    RunEntry entry{.id = NewRunId(), .version = RunEntry::FirstVersionOf(era), .stage = RunStage::kSettled};
    entry.parts = {program, TRY(Part::OfResults(TRY(ResultsOf(number, blobs)), blobs))};
    entry.parts[1].holders = Place(view, KeyOf(entry.id));
    entry.status = RunStatus::kOk;
    entry.spec.job.program = program.file;
    entry.spec.name = "seeded";
    entry.spec.user = kAdministrator;
    entry.spec.submit_time = WallClock() - std::chrono::days((count - 1 - number) / kRunsPerNight);
    entry.start_time = entry.end_time = entry.spec.submit_time;
    entries.push_back(std::move(entry));
  }
  return entries;
}

Result<> SeedEntries(const ClusterFolder& folder, std::size_t count) {
  const NodeConfig node = TRY(NodeConfig::Load(folder.node_file(NodeId{0})));
  etcd::Client client(node.cluster.etcd, TRY(Credentials::Load(node.credentials)), node.cluster.lease);
  etcd::SealedStore sealed(client);
  etcd::EraStore eras(sealed, folder.path() / "seeding-era");
  TRY(eras.Commit({}));
  const etcd::Entry roster = TRY(sealed.Read(etcd::kRosterKey)).value_or(etcd::Entry());
  const ClusterView view{
      .hosts = std::vector<std::uint32_t>(node.cluster.nodes.size()),
      .live = TRY((Decode<std::pair<std::uint8_t, etcd::LiveNodes>>(AsBytes(roster.value), "roster"))).second};
  const std::vector<RunEntry> entries = TRY(MakeEntries(count, view, eras.era()));
  std::vector<Bytes> encoded;
  for (const RunEntry& entry : entries) encoded.push_back(EncodeEntry(entry));
  TRY(WriteSyncedFile(folder.path() / "seeded", AsText(Encode(encoded))));

  RunTable table(eras);
  ForEachInParallel((count + kRunsAtOnce - 1) / kRunsAtOnce, kThreads, [&](std::size_t batch) {
    std::vector<StoredEntry> some;
    for (std::size_t i = batch * kRunsAtOnce; i < std::min(count, (batch + 1) * kRunsAtOnce); ++i)
      some.push_back({entries[i]});
    while (!table.Replace(some)) continue;
  });
  return {};
}

Result<> SeedVault(const ClusterFolder& folder, NodeId node, std::span<const Bytes> entries) {
  std::string salvaged;
  const auto vault = TRY(Vault::OpenWatched(TRY(DataDirIn(folder.node_file(node))) / kVaultFolder, salvaged));
  std::vector<Manifest> manifests;
  for (std::size_t number = 0; number < entries.size(); ++number) {
    const RunEntry entry = TRY(DecodeEntry(entries[number]));
    std::vector<FileRef> files;
    for (const Part& part : entry.parts) {
      if (std::ranges::count(part.holders, node, &Member::node) == 0) continue;
      if (part.is_results()) TRY(ResultsOf(number, *vault));
      if (!part.is_results() && number % kRunsPerNight == 0) TRY(ProgramOf(number, *vault));
      std::ranges::copy(TRY(ListFiles(part, *vault)), std::back_inserter(files));
    }
    std::ranges::sort(files);
    if (!files.empty()) manifests.push_back({.id = entry.id, .share = Share{std::move(files), entries[number]}});
    if (manifests.size() == 8 * kRunsAtOnce) TRY(vault->SaveManifests(std::exchange(manifests, {})));
  }
  return vault->SaveManifests(manifests);
}

Result<> SeedVaults(const ClusterFolder& folder) {
  const Fd file = TRY(Fd::Open(folder.path() / "seeded", O_RDONLY));
  Bytes bytes(std::filesystem::file_size(folder.path() / "seeded"));
  TRY(file.ReadAt(0, bytes));
  const auto entries = TRY(Decode<std::vector<Bytes>>(bytes, "the seeded runs", 4 * bytes.size()));
  const std::vector<NodeId> nodes = folder.ListNodes();
  std::vector<Result<>> outcomes(nodes.size());
  ForEachInParallel(nodes.size(), kThreads, [&](std::size_t i) { outcomes[i] = SeedVault(folder, nodes[i], entries); });
  for (const Result<>& outcome : outcomes) TRY(outcome);
  return {};
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const tine::ClusterFolder folder(argv[2]);
  const tine::Result<> done = argv[1] == std::string_view("entries") ? tine::SeedEntries(folder, std::stoul(argv[3]))
                                                                     : tine::SeedVaults(folder);
  if (!done) std::cerr << "seed_runs: " << done.error().message << '\n';
  return done ? 0 : 1;
}
