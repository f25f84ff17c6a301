#include "cluster/config_table.h"

#include "base/codec.h"
#include "etcd/membership.h"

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
    if (const std::optional<ClusterConfig> stored = Parse(found.value);
        stored && stored->generation >= config.generation) {
      return Fail(ErrorKind::kBadInput, "someone else has just changed the cluster; run the command again");
    }
    if (TRY(store_.Commit({{{put.key, found.modified}}, {put}})).succeeded) return {};
  }
}

}  // namespace tine
