#include "cluster/catalog/settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "base/small_file.h"

namespace tine {
namespace {

constexpr const char* kRetentionPrefix = "/tine/retention/";
// Each by itself, since a command that gives one knows nothing of what etcd has forgotten of the others.
constexpr std::array kTimes = {std::tuple("/tine/retention/ok", &Retention::ok, &RetentionChange::ok),
                               std::tuple("/tine/retention/not-ok", &Retention::not_ok, &RetentionChange::not_ok),
                               std::tuple("/tine/retention/bin", &Retention::bin, &RetentionChange::bin),
                               std::tuple("/tine/retention/files", &Retention::files, &RetentionChange::files)};
constexpr std::uint8_t kVersion = 1;
constexpr char kBeforeStamp = '@';

struct Copy {
  etcd::Era era{};                            // The latest in which etcd was given what it lacked of these.
  std::map<std::string, std::string> values;  // By key.
  TINE_FIELDS(era, values)
  TINE_ADDED_FIELDS()
};

struct Sealed {
  std::uint8_t version = kVersion;
  Copy copy;
  Hash checksum = HashWithAddedFields("settings", copy);
  TINE_FIELDS(version, copy, checksum)
  bool Valid() const { return version == kVersion && checksum == HashWithAddedFields("settings", copy); }
};

// One that cannot be read is as lost as on an emptied disk.
Copy Load(const std::filesystem::path& file) {
  const Result<Sealed> sealed = Decode<Sealed>(AsBytes(ReadSmallFile(file).value_or("")), "settings");
  return sealed ? sealed->copy : Copy();
}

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

Result<> Settings::PutBack(const std::string& key, const std::string& value, etcd::Entry found) {
  if (found.damaged) {
    TRY(proved_.Correct(key, etcd::KeyValueStore::Strays::kIgnore));
    found = TRY(eras_.Read(key)).value_or(etcd::Entry());
  }
  while (found.modified == 0 || found.damaged || StampOf(found.value) < StampOf(value)) {
    if (TRY(proved_.Commit({{{key, found.modified}}, {etcd::Put{key, value}}})).succeeded) break;
    found = TRY(eras_.Read(key)).value_or(etcd::Entry());
  }
  return {};
}

Result<> Settings::Exchange() {
  const Copy own = Load(file_);
  // Without proof, which a new cluster's nodes have yet to find.
  TRY(eras_.Commit({}));
  const etcd::Era era = eras_.era();
  const etcd::Outcome listing =
      TRY(eras_.Commit({.then = {etcd::Get{kRetentionPrefix, true}, etcd::Get{kWeightsPrefix, true}}}));
  std::map<std::string, etcd::Entry> stored;
  for (const etcd::Entry& entry : listing.entries) stored[entry.key] = entry;

  std::map<std::string, std::string> outdated;
  for (const auto& [key, value] : own.values) {
    // Within one era, only a node of an earlier release leaves a weight with no stamp, or deletes it.
    const etcd::Entry& found = stored[key];
    if (key.starts_with(kWeightsPrefix) && own.era == era && !found.damaged && StampOf(found.value) == 0) {
      outdated[key] = value;
    } else {
      TRY(PutBack(key, value, found));
    }
  }
  if (eras_.era() != era) return Fail(ErrorKind::kUnavailable, "etcd has just gone back");

  const MutexLock lock(saving_);
  const Copy before = Load(file_);
  Copy after{std::max(era, before.era), before.values};
  std::erase_if(after.values, [&](const auto& one) { return std::ranges::count(outdated, one) > 0; });
  for (const etcd::Entry& entry : listing.entries) {
    const auto kept = after.values.find(entry.key);
    if (entry.damaged || (kept != after.values.end() && StampOf(kept->second) > StampOf(entry.value))) continue;
    after.values[entry.key] = entry.value;
  }
  if (after.values == before.values && (after.era == before.era || after.values.empty())) return {};
  std::ignore = eras_.Save();  // So that this node will notice if etcd forgets any of these.
  if (const Result<> saved = WriteSyncedFile(file_, AsText(Encode(Sealed{.copy = after}))); !saved) {
    spdlog::warn("cannot save the weights and the retention: {}", saved.error().message);
  }
  return {};
}

Result<std::chrono::seconds> Settings::ReadTime(const std::string& key) {
  std::optional<etcd::Entry> found = TRY(proved_.Read(key));
  if (found && found->damaged) {
    TRY(proved_.Correct(key, etcd::KeyValueStore::Strays::kIgnore));
    TRY(Exchange());
    found = TRY(proved_.Read(key));
  }
  if (found && found->damaged)
    spdlog::error("{} in etcd is damaged, so only the configuration counts; set it again", key);
  std::int64_t seconds = 1;
  if (found) std::from_chars(found->value.data(), found->value.data() + found->value.size(), seconds);
  return std::chrono::seconds(seconds);
}

Result<Retention> Settings::ReadRetention() {
  Retention retention;
  for (const auto& [key, time, wanted] : kTimes) retention.*time = TRY(ReadTime(key));
  return retention;
}

Result<> Settings::SetRetention(const RetentionChange& change) {
  for (const auto& [key, time, wanted] : kTimes) {
    const std::optional<std::chrono::seconds> asked = change.*wanted;
    while (asked) {
      const etcd::Entry found = TRY(proved_.Read(key)).value_or(etcd::Entry());
      if (TRY(configs_.Read()).retention.*time != *asked) break;
      const etcd::Put put{key, Stamped(std::to_string(asked->count()), found.value, eras_.era(), found.modified)};
      if (TRY(proved_.Commit({{{key, found.modified}}, {put}})).succeeded) break;
    }
  }
  return {};
}

}  // namespace tine
