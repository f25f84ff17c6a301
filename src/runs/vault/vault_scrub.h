#pragma once

#include <chrono>

#include "runs/vault/vault.h"

namespace tine {

// Reads all of a watched vault from the disk itself, a little at a time: the pages of the index, the manifests
// and every blob. Damage to a blob makes the vault forget it, and any other makes the vault fail; so does finding that
// a salvage could now read more. It keeps its place in a file of the vault's. Not thread-safe.
class VaultScrub {
 public:
  explicit VaultScrub(Vault& vault);

  struct Step {
    std::uint64_t bytes = 0;  // How many it read: about a pack's at most.
    bool ended_pass = false;
  };
  // After an error, the next call tries the same step again.
  Result<Step> Advance();
  // Since 1970: when the last full pass ended; or, before there is one, when the first began.
  std::chrono::milliseconds last_pass() const { return place_.last_pass; }

 private:
  enum class Stage : std::uint8_t { kLog, kPages, kManifests, kPacks, kRows, kLast = kRows };
  struct Place {
    Stage stage = Stage::kLog;
    std::uint64_t position = 0;  // An offset, a run, a pack or a row. At the start of a stage, 0.
    std::chrono::milliseconds last_pass{};
    TINE_FIELDS(stage, position, last_pass)
  };

  // Returns how many bytes it read; nothing at the end of the stage.
  Result<std::optional<std::uint64_t>> AdvanceInStage(VaultFiles& files);
  Result<std::optional<std::uint64_t>> CheckManifests(VaultFiles& files);
  Result<> SavePlace();

  Vault& vault_;
  const std::filesystem::path place_file_;
  Place place_;
  std::chrono::steady_clock::time_point saved_;
  std::chrono::steady_clock::time_point retry_unread_at_;
};

}  // namespace tine
