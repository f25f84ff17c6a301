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

ClusterConfig ConfigTable::Merge(etcd::KeyValueStore& store, const ClusterConfig& own, ClusterConfig found) {
  std::optional<ClusterConfig> merged = MergeHistories(own, found);
  if (!merged) return found;
  spdlog::warn(
      "the cluster was changed both before and after etcd went back; check `tine cluster status` and `retain`");
  std::ignore = ConfigTable(store, own).Write(*merged);
  return *std::move(merged);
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
