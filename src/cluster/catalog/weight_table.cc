#include "cluster/catalog/weight_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "cluster/catalog/settings.h"

namespace tine {
namespace {

const std::string kPrefix = kWeightsPrefix;
const std::string kChangedKey = "/tine/weights-changed";
constexpr std::size_t kMostChanges = 100;  // They share one transaction.

std::uint32_t Parse(const std::string& text) {
  std::uint32_t weight = WeightTable::kDefault;
  std::from_chars(text.data(), text.data() + text.size(), weight);
  return std::clamp(weight, 1U, WeightTable::kMax);
}

}  // namespace

Result<std::uint32_t> WeightTable::Of(const std::string& user) {
  std::optional<etcd::Entry> found = TRY(store_.Read(kPrefix + user));
  if (found && found->damaged) {
    TRY(store_.Correct(kPrefix + user, etcd::KeyValueStore::Strays::kIgnore));
    found = TRY(store_.Read(kPrefix + user));
  }
  if (found && found->damaged) spdlog::error("{}'s weight in etcd is damaged, and counts as 1; set it again", user);
  return found ? Parse(found->value) : kDefault;
}

Result<etcd::Revision> WeightTable::ReadRevision() {
  const std::optional<etcd::Entry> found = TRY(store_.Read(kChangedKey));
  return found ? found->modified : 0;
}

Result<Weights> WeightTable::Change(const Weights& changes, etcd::Revision seen, etcd::Era era) {
  if (changes.size() > kMostChanges) return Fail(ErrorKind::kBadInput, "name at most {} users at once", kMostChanges);
  etcd::Transaction write{{{kChangedKey, seen}}, {etcd::Put{kChangedKey, ""}}};
  for (const auto& [user, weight] : changes) {
    if (weight == 0 || weight > kMax) return Fail(ErrorKind::kBadInput, "a weight is from 1 to {}", kMax);
    // Even the default is written, or a node would put an earlier weight back.
    const etcd::Entry before = TRY(store_.Read(kPrefix + user)).value_or(etcd::Entry());
    const std::string value = Stamped(std::to_string(weight), before.value, era, seen);
    write.then.emplace_back(etcd::Put{kPrefix + user, value});
  }
  if (!changes.empty()) TRY(store_.Commit(write));
  Weights weights;
  const etcd::Outcome all = TRY(store_.List(kPrefix));
  for (const etcd::Entry& found : all.entries) {
    if (!found.key.starts_with(kPrefix)) continue;
    const std::string user = found.key.substr(kPrefix.size());
    const std::uint32_t weight = found.damaged ? TRY(Of(user)) : Parse(found.value);
    if (weight != kDefault) weights[user] = weight;
  }
  for (const auto& [user, weight] : changes) {
    if (weight == (weights.contains(user) ? weights.at(user) : kDefault)) continue;
    return Fail(ErrorKind::kAbort, "the weights have been changed meanwhile; look at them, and try again");
  }
  return weights;
}

}  // namespace tine
