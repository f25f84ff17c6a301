#pragma once

#include <stop_token>

#include "cluster/catalog/census.h"
#include "cluster/catalog/holdings.h"
#include "cluster/catalog/run_table.h"
#include "cluster/catalog/tombstones.h"
#include "cluster/node/bin.h"
#include "cluster/node/config_relay.h"
#include "cluster/node/peers.h"

namespace tine {

// A node's way to the cluster's runs, which each of its roles is given.
struct Catalog {
  RunTable& table;
  Peers& peers;
  Vault& vault;
  Holdings& holdings;
  Tombstones& tombstones;
  CensusTable& census;
  Bin& bin;
  Settings& settings;
  Indexer& indexer;
  const ConfigRelay& applied;  // The cluster's configuration.

  // Only a lead has files that no holder has. Nobody can give up on this node's own disk, so all others stay off it.
  enum class Sources : bool { kHolders, kOwnVaultFirst };

  // Carries out a Proposal, and leaves its holders in `entry`. kAbort if disks refuse, and kNotFound if none of them
  // has a file. `failures` are nodes known not to be worth asking. kCancelled if a holder keeps another answer.
  Result<> Secure(RunEntry& entry, Sources from, const std::stop_token& stop, const Failures& failures = {},
                  std::span<const NodeId> more_sources = {}) const;
  // The same for a run that is being submitted. Its files are in `lists`, or on its holders or on `uploaded_to`.
  Result<> SecureUploads(RunEntry& entry, BlobSource& lists, std::span<const NodeId> uploaded_to) const;

  // Marks a recorded entry as settled, and secures that, by Proposal::ForSettling. If that fails, it is left as it was.
  Result<> SecureAsSettled(RunEntry& entry, Sources from, const std::stop_token& stop) const;

  // For when etcd cannot say who holds a run. Any node that has not been removed may, draining or not, and however it
  // ranks; and any two may have old disks. So nothing is known to be absent while one is `unheard`.
  struct Copies {
    std::vector<RunEntry> settled;
    std::vector<NodeId> unheard;
  };
  Copies RecallFromAll(RunId run) const;

  // Those that etcd now names.
  Result<std::vector<NodeId>> FindHolders(RunId run) const;

  // For a change that leaves runs short of copies, with no change of view to show it.
  void AskForRepair() const;
  // Sends the entry to the node that it names as lead.
  void TellLeadOf(const StoredEntry& stored) const;
};

}  // namespace tine
