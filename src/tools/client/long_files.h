#pragma once

#include <set>

#include "data/store/spool.h"
#include "runs/vault/vault.h"

namespace tine {

// Saves the long ones among a run's output files, by having the vault take over the run's spool.
class LongFiles {
 public:
  LongFiles(Spool& spool, Vault& vault) : spool_(spool), vault_(vault) {}

  void Add(const std::map<std::string, OutputFile>& files);
  // Returns those that are now in the vault; the others are to be saved like short ones. Only the first call saves any.
  const std::set<FileRef>& Save(BlobSource& source, const std::stop_token& stop);

 private:
  Result<> TrySave(BlobSource& source, const std::stop_token& stop);

  Spool& spool_;
  Vault& vault_;
  std::map<FileRef, TaskId> makers_;
  bool may_save_ = true;
  std::set<FileRef> saved_;
};

}  // namespace tine
