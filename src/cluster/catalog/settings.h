// A *setting* is a user's weight, or a time of the retention that the administrator last asked for. etcd may forget
// one, so every node keeps a copy of them all, and puts that back. Each value ends with a stamp, and the one with the
// higher stamp was set later, even if in another history of etcd.
#pragma once

#include <filesystem>
#include <string>

#include "base/mutex.h"
#include "cluster/config/config_table.h"
#include "cluster/etcd/era_store.h"

namespace tine {

inline constexpr const char* kWeightsPrefix = "/tine/weights/";

// The value that sets `text` in `era`, in place of the value `before`, which is empty if there was none or it is
// damaged. `seen` is a revision of etcd that is no earlier than the write of that one.
std::string Stamped(std::string_view text, std::string_view before, etcd::Era era, etcd::Revision seen);

// Thread-safe; calls block.
class Settings {
 public:
  // `proved` is a view of `eras`.
  Settings(etcd::EraStore& eras, etcd::KeyValueStore& proved, ConfigTable& configs, std::filesystem::path file)
      : eras_(eras), proved_(proved), configs_(configs), file_(std::move(file)) {}

  // Gives etcd and this node's file whichever value of each setting is the later. It fails only if etcd does.
  Result<> Exchange();

  // No run goes sooner than this says, whatever has become of the configuration. A time that was never asked for is 1
  // s.
  Result<Retention> ReadRetention();
  // Sets each time only if etcd's configuration has it too, so that a late request cannot undo a newer one.
  Result<> SetRetention(const RetentionChange& change);

 private:
  Result<std::chrono::seconds> ReadTime(const std::string& key);
  // Unless etcd has that or a later one, which is sound or can be put right. `found` is what it had.
  Result<> PutBack(const std::string& key, const std::string& value, etcd::Entry found);

  etcd::EraStore& eras_;
  etcd::KeyValueStore& proved_;
  ConfigTable& configs_;
  const std::filesystem::path file_;
  Mutex saving_;
};

}  // namespace tine
