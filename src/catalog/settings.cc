#include "catalog/settings.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <sstream>

#include "base/codec.h"
#include "base/hash.h"
#include "base/small_file.h"

namespace tine {
namespace {

constexpr const char* kRetentionKey = "/tine/retention";
constexpr std::uint8_t kVersion = 1;
constexpr char kBeforeStamp = '@';

struct Sealed {
  std::uint8_t version = kVersion;
  std::map<std::string, std::string> values;
  Hash checksum = HashValues("settings", values);
  TINE_FIELDS(version, values, checksum)
  bool Valid() const { return version == kVersion && checksum == HashValues("settings", values); }
};

// 0 for a weight that an earlier release set.
std::uint64_t StampOf(std::string_view value) {
  std::uint64_t stamp = 0;
  if (const std::size_t at = value.find(kBeforeStamp); at != value.npos) {
    std::from_chars(value.data() + at + 1, value.data() + value.size(), stamp);
  }
  return stamp;
}

}  // namespace

std::string Stamped(std::string_view text, std::string_view before, etcd::Era era, etcd::Revision seen) {
  const std::uint64_t now = std::uint64_t{std::to_underlying(era)} << 32 | static_cast<std::uint32_t>(seen);
  return fmt::format("{}{}{}", text, kBeforeStamp, std::max(StampOf(before) + 1, now));
}

// One that cannot be read is as lost as on an emptied disk.
Settings::Values Settings::Load() const {
  const Result<Sealed> sealed = Decode<Sealed>(AsBytes(ReadSmallFile(file_).value_or("")), "settings");
  return sealed ? sealed->values : Values();
}

Result<> Settings::Exchange() {
  const Values own = Load();
  // Without proof, which a new cluster's nodes have yet to find.
  const etcd::Outcome listing =
      TRY(eras_.Commit({.then = {etcd::Get{kRetentionKey}, etcd::Get{kWeightsPrefix, true}}}));
  std::map<std::string, etcd::Entry> stored;
  for (const etcd::Entry& entry : listing.entries) stored[entry.key] = entry;

  for (const auto& [key, value] : own) {
    const auto is_behind = [&, &value = value](const etcd::Entry& entry) {
      return entry.modified == 0 || (!entry.damaged && StampOf(entry.value) < StampOf(value));
    };
    for (etcd::Entry found = stored[key]; is_behind(found); found = TRY(eras_.Read(key)).value_or(etcd::Entry())) {
      if (TRY(proved_.Commit({{{key, found.modified}}, {etcd::Put{key, value}}})).succeeded) break;
    }
  }

  const MutexLock lock(saving_);
  const Values before = Load();
  Values after = before;
  for (const etcd::Entry& entry : listing.entries) {
    if (entry.damaged || (after.contains(entry.key) && StampOf(after[entry.key]) > StampOf(entry.value))) continue;
    after[entry.key] = entry.value;
  }
  if (after == before) return {};
  if (const Result<> saved = WriteSyncedFile(file_, AsText(Encode(Sealed{.values = after}))); !saved) {
    spdlog::warn("cannot save the weights and the retention: {}", saved.error().message);
  }
  return {};
}

Result<std::optional<Retention>> Settings::ReadRetention() {
  std::optional<etcd::Entry> found = TRY(proved_.Read(kRetentionKey));
  if (found && found->damaged) {
    TRY(proved_.Correct(kRetentionKey, etcd::KeyValueStore::Strays::kIgnore));
    found = TRY(proved_.Read(kRetentionKey));
  }
  if (!found) return std::nullopt;
  std::int64_t ok = 0, not_ok = 0, bin = 0;
  if (!(std::istringstream(found->value) >> ok >> not_ok >> bin)) {
    return Fail(ErrorKind::kAbort, "the retention in etcd is damaged, so no run expires; set it again");
  }
  return Retention{std::chrono::seconds(ok), std::chrono::seconds(not_ok), std::chrono::seconds(bin)};
}

Result<> Settings::SetRetention(const Retention& retention) {
  const std::string text =
      fmt::format("{} {} {}", retention.ok.count(), retention.not_ok.count(), retention.bin.count());
  while (true) {
    const etcd::Entry found = TRY(proved_.Read(kRetentionKey)).value_or(etcd::Entry());
    if (TRY(configs_.Read()).retention != retention) return {};
    const etcd::Put put{kRetentionKey, Stamped(text, found.value, eras_.era(), found.modified)};
    if (TRY(proved_.Commit({{{kRetentionKey, found.modified}}, {put}})).succeeded) return {};
  }
}

}  // namespace tine
