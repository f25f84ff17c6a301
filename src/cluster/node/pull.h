#pragma once

#include <span>
#include <vector>

#include "cluster/node/peers.h"
#include "runs/vault/vault.h"

namespace tine {

struct WantedFile {
  FileRef file;
  std::vector<NodeId> sources;  // The likeliest first.
};

// Puts in `vault` the blobs that it lacks of these files, and pins nothing. Blobs of different files share requests and
// writes, so a thousand small files cost about as much as one of their total size. Returns an outcome for each file:
// kNotFound only if every one of its sources says that it lacks a blob. An error of the whole is the vault's.
Result<std::vector<Result<>>> PullFiles(Errand& errand, std::span<const WantedFile> files, Vault& vault);

}  // namespace tine
