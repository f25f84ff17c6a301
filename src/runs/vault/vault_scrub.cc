#include "runs/vault/vault_scrub.h"

#include "base/small_file.h"
#include "runs/vault/doubted_packs.h"
#include "runs/vault/manifest_table.h"
#include "runs/vault/vault_files.h"

namespace tine {
namespace {

constexpr std::chrono::seconds kSaveInterval{2};
constexpr std::chrono::seconds kLeastRetryInterval{5};
constexpr int kRestsPerRetry = 100;

std::chrono::milliseconds Now() { return std::chrono::milliseconds(MillisecondsSince1970()); }

}  // namespace

// The file is not synced, and if it is lost or damaged the pass starts again.
VaultScrub::VaultScrub(Vault& vault) : vault_(vault), place_file_(vault.folder_ / "scrub") {
  const auto saved = Decode<std::pair<Hash, Place>>(AsBytes(ReadSmallFile(place_file_).value_or("")), "place");
  const bool is_sound = saved && saved->first == HashValues("scrub", saved->second);
  place_ = is_sound ? saved->second : Place{.last_pass = Now()};
}

Result<> VaultScrub::SavePlace() {
  saved_ = std::chrono::steady_clock::now();
  // WriteSmallFile would make the folder again.
  TRY(vault_.Check());
  return WriteSmallFile(place_file_, AsText(Encode(HashValues("scrub", place_), place_)));
}

Result<VaultScrub::Step> VaultScrub::Advance() {
  const std::shared_ptr<VaultFiles> files = vault_.files();
  TRY(files->alarm->Check());
  if (const auto now = std::chrono::steady_clock::now(); now >= retry_unread_at_) {
    if (Vault::CanSalvageMore(vault_.folder_)) return files->alarm->Raise("what could not be read can be read again");
    std::ignore = TakeBackChunks(vault_.folder_, *files);
    // A bad sector can take seconds to say so.
    retry_unread_at_ = now + kLeastRetryInterval + kRestsPerRetry * (std::chrono::steady_clock::now() - now);
  }
  const std::optional<std::uint64_t> bytes = TRY(files->Doubted(AdvanceInStage(*files)));
  TRY(files->alarm->Check());
  const Step step{bytes.value_or(0), !bytes && place_.stage == Stage::kLast};
  if (step.ended_pass) {
    place_ = {.last_pass = Now()};
  } else if (!bytes) {
    place_ = {static_cast<Stage>(std::to_underlying(place_.stage) + 1), 0, place_.last_pass};
  }
  // A full disk is no reason not to scrub it, and one that has failed is found out by the next step.
  if (step.ended_pass || std::chrono::steady_clock::now() - saved_ >= kSaveInterval) std::ignore = SavePlace();
  return step;
}

Result<std::optional<std::uint64_t>> VaultScrub::AdvanceInStage(VaultFiles& files) {
  switch (place_.stage) {
    case Stage::kLog: {
      if (place_.position != 0) return std::nullopt;
      const std::uint64_t bytes = TRY(files.index->ScrubLog());
      place_.position = 1;
      return bytes;
    }
    case Stage::kPages: {
      const std::uint64_t bytes = TRY(files.index->ScrubPages(place_.position));
      place_.position += bytes;
      return bytes > 0 ? std::optional(bytes) : std::nullopt;
    }
    case Stage::kManifests:
      return CheckManifests(files);
    case Stage::kPacks: {
      const std::optional<PackSlot> next = TRY(files.blobs->LastChunkBelow(place_.position));
      if (!next) return std::nullopt;
      const std::uint64_t bytes = TRY(files.blobs->ScrubPack(next->pack));
      place_.position = next->pack;
      return bytes;
    }
    case Stage::kRows:
      return files.blobs->ScrubRows(place_.position);
  }
  std::unreachable();
}

Result<std::optional<std::uint64_t>> VaultScrub::CheckManifests(VaultFiles& files) {
  const auto rows = TRY(files.index->Read([&](Database& database) {
    return database.Rows<std::uint64_t, Bytes, Bytes>("SELECT * FROM manifests WHERE run >= ? ORDER BY run LIMIT 64",
                                                      place_.position);
  }));
  if (rows.empty()) return std::nullopt;
  std::uint64_t bytes = 0;
  for (const auto& [run, summary, manifest] : rows) {
    if (const auto read = UnsealSummary(summary, RunId{run}); !read) return files.alarm->Raise(read.error().message);
    if (const auto read = UnsealManifest(manifest, RunId{run}); !read) return files.alarm->Raise(read.error().message);
    bytes += summary.size() + manifest.size();
    place_.position = run + 1;
  }
  return bytes;
}

}  // namespace tine
