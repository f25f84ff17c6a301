#include "cluster/config/config_table.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "cluster/config/plan.h"
#include "cluster/etcd/membership.h"

namespace tine {
namespace {

constexpr std::uint8_t kVersion = 3;

}  // namespace

std::optional<ClusterConfig> ConfigTable::Parse(std::string_view value) {
  auto decoded = Decode<std::pair<std::uint8_t, ClusterConfig>>(AsBytes(value), "configuration");
  if (!decoded || decoded->first != kVersion) return std::nullopt;
  return std::move(decoded->second);
}

std::string ConfigTable::ValueOf(const ClusterConfig& config) { return std::string(AsText(Encode(kVersion, config))); }

std::optional<ClusterConfig> ConfigTable::Follow(etcd::KeyValueStore& store, NodeId self, const ClusterConfig& own,
                                                 std::string_view value) {
  const std::optional<ClusterConfig> found = Parse(value);
  if (found && found->id != own.id) {
    spdlog::error("etcd has another cluster's configuration");
    return std::nullopt;
  }
  ClusterConfig latest = Latest(own, found);
  if (latest.generation > std::max(own.generation, found ? found->generation : 0)) {
    spdlog::warn("the cluster was changed both before and after etcd went back; the changes are merged");
  }
  // Once it has been removed, the others have gone on without what it knew.
  if (latest.generation > (found ? found->generation : 0) && latest.state(self) != NodeState::kRemoved) {
    std::ignore = ConfigTable(store, latest).PutBack();
  }
  return latest.generation > own.generation ? std::optional(std::move(latest)) : std::nullopt;
}

Result<> ConfigTable::PutBack() {
  while (true) {
    const etcd::Entry found = TRY(store_.Read(etcd::kConfigKey)).value_or(etcd::Entry());
    const std::optional<ClusterConfig> stored = Parse(found.value);
    const ClusterConfig latest = Latest(initial_, stored);
    if (latest.generation <= (stored ? stored->generation : 0)) return {};
    const etcd::Put put{etcd::kConfigKey, ValueOf(latest)};
    if (TRY(store_.Commit({{{put.key, found.modified}}, {put}})).succeeded) return {};
  }
}

Result<ClusterConfig> ConfigTable::Read() {
  const etcd::Entry found = TRY(store_.Read(etcd::kConfigKey)).value_or(etcd::Entry());
  // A node that has been told of a change puts it back as soon as its watch shows the damage.
  if (found.damaged) return Fail(ErrorKind::kUnavailable, "etcd's copy of the configuration is damaged; try again");
  const std::optional<ClusterConfig> stored = Parse(found.value);
  return stored && stored->id == initial_.id && stored->generation >= initial_.generation ? *stored : initial_;
}

Result<> ConfigTable::Write(const ClusterConfig& config) {
  if (config.id != initial_.id) return Fail(ErrorKind::kBadInput, "that configuration is another cluster's");
  const etcd::Put put{etcd::kConfigKey, ValueOf(config)};
  while (true) {
    const etcd::Entry found = TRY(store_.Read(put.key)).value_or(etcd::Entry());
    if (found.value == put.value) return {};
    const std::optional<ClusterConfig> stored = Parse(found.value);
    if (stored && stored->generation >= config.generation) {
      return Fail(ErrorKind::kBadInput, "someone else has just changed the cluster; run the command again");
    }
    const etcd::Put next{put.key, ValueOf(stored ? MergeHistories(config, *stored).value_or(config) : config)};
    if (TRY(store_.Commit({{{put.key, found.modified}}, {next}})).succeeded) return {};
  }
}

}  // namespace tine
