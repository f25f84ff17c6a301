#include "compute/schedule/lineage.h"

namespace tine::schedule {
namespace {

constexpr std::size_t kAllocationBytes = 48;  // Roughly what a map node or a shared pointer adds.

}  // namespace

const Lineage::Record* Lineage::Family::Find(std::uint32_t index, std::size_t grant_count) const {
  const auto record = records.find({index, grant_count});
  return record == records.end() ? nullptr : &record->second;
}

std::vector<Range> Lineage::Family::Grants(std::uint32_t index, std::size_t count) const {
  if (count == 0) return {};
  const std::vector<Range>& longest = grants.at(index);
  return {longest.begin(), longest.begin() + static_cast<std::ptrdiff_t>(count)};
}

Finished Lineage::Family::Remember(std::uint32_t index, std::size_t grant_count) const {
  return {ChildId(index), id.first_child, fingerprint, Grants(index, grant_count), Find(index, grant_count)->answer};
}

Lineage::Family* Lineage::Learn(const std::shared_ptr<const ForkSpec>& spec) {
  Family* family = FindOrAdd(ForkId::Of(spec), FingerprintOf(EncodeFixed(spec)));
  if (family != nullptr && !family->spec) family->spec = spec;
  return family;
}

bool Lineage::Note(const Finished& finished, NodeId holder, bool preferred) {
  Family* family = FindOrAdd({finished.task.Parent(), finished.first_child}, finished.fork);
  if (family == nullptr) return false;
  const std::uint32_t index = finished.task.number() - finished.first_child;
  const Answer& answer = std::get<Answer>(finished.ending);
  const auto [entry, added] = family->records.try_emplace({index, finished.grants.size()}, answer, holder);
  Record& record = entry->second;
  const Duration remake_time =
      finished.data.reads_little && finished.took > Duration() ? finished.took : Duration::max();
  if (!added) {
    if (record.answer.fingerprint != answer.fingerprint) {
      AbortForDisagreement(finished.task);
      return false;
    }
    if (preferred) record = {record.answer, holder, record.generation + 1};
    if (preferred) record.remake_time = remake_time;
    return true;
  }
  record.remake_time = remake_time;

  if (!finished.grants.empty() && finished.grants.size() > family->grants[index].size()) {
    family->grants[index] = finished.grants;
  }
  // A new lead runs the root again in any case, for what it publishes on the way.
  const std::uint64_t cost = answer.size_bytes() + sizeof(CriticalPath) + 2 * kAllocationBytes;
  if (finished.task.is_root() || answer_bytes_ + cost > link_.options().result_bytes) {
    record.answer.DropBytes();
    record.answer.path = nullptr;
  } else {
    answer_bytes_ += cost;
  }
  return true;
}

void Lineage::KeepSpare(const Finished& finished, NodeId holder) {
  if (!Note(finished, holder, /*preferred=*/false)) return;
  Family& family = families_.at({finished.task.Parent(), finished.first_child});
  family.records.at({finished.task.number() - finished.first_child, finished.grants.size()}).spare = true;
}

void Lineage::Restore(const Finished& finished, NodeId holder) {
  const bool was_known = FindDone(finished.task).has_value();
  if (!Note(finished, holder, /*preferred=*/false) || was_known) return;
  Family& family = families_.at({finished.task.Parent(), finished.first_child});
  family.records.at({finished.task.number() - finished.first_child, finished.grants.size()}).is_restored = true;
}

void Lineage::ShedAnswers() {
  for (auto& [id, family] : families_) {
    for (auto& [key, record] : family.records) {
      record.answer.DropBytes();
      record.answer.path = nullptr;
    }
  }
  shed_bytes_ = answer_bytes_;
}

std::optional<Lineage::Done> Lineage::FindDone(const TaskId& task) const {
  const auto found = FindForkOf(families_, task);
  if (found == families_.end()) return std::nullopt;
  const Family& family = found->second;
  const std::uint32_t index = task.number() - family.id.first_child;
  const auto grants = family.grants.find(index);
  const std::size_t grant_count = grants == family.grants.end() ? 0 : grants->second.size();
  const Record* record = family.Find(index, grant_count);
  if (record == nullptr || record->answer.needs_heap) return std::nullopt;
  return Done{&family, record, {index, family.Grants(index, grant_count), /*again=*/true}};
}

Indexes Lineage::ForkedBy(const TaskId& parent) const {
  Indexes numbers;
  for (auto it = families_.lower_bound({parent}); it != families_.end() && it->first.parent == parent; ++it) {
    if (const auto& spec = it->second.spec) numbers.add(Interval(spec->first_child, spec->first_child + spec->count));
  }
  return numbers;
}

std::map<TaskId, Answer> Lineage::EndedChildrenOf(const TaskId& parent) const {
  std::map<TaskId, Answer> answers;
  for (auto it = families_.lower_bound({parent}); it != families_.end() && it->first.parent == parent; ++it) {
    for (const auto& [key, record] : it->second.records) {
      if (record.answer.bytes && !record.answer.needs_heap) answers[it->second.ChildId(key.first)] = record.answer;
    }
  }
  return answers;
}

std::vector<Finished> Lineage::OwnResults(const TaskId& parent) const {
  std::vector<Finished> results;
  for (auto it = families_.lower_bound({parent}); it != families_.end() && it->first.parent == parent; ++it) {
    for (const auto& [key, record] : it->second.records) {
      if ((record.holder != link_.self() && !record.spare) || !record.answer.bytes) continue;
      results.push_back(it->second.Remember(key.first, key.second));
    }
  }
  return results;
}

std::vector<TaskId> Lineage::ChildrenWithLeasesBelow(const TaskId& parent) const {
  std::vector<TaskId> children;
  for (auto it = families_.upper_bound({parent, UINT32_MAX}); it != families_.end(); ++it) {
    if (!parent.Contains(it->first.parent)) break;
    const TaskId child = it->first.parent.AncestorAt(parent.depth() + 1);
    if (it->second.leased && (children.empty() || children.back() != child)) children.push_back(child);
  }
  return children;
}

Lineage::Family* Lineage::FindOrAdd(const ForkId& id, Fingerprint fingerprint) {
  const auto entry = families_.try_emplace(id, id, fingerprint).first;
  if (entry->second.fingerprint == fingerprint) return &entry->second;
  AbortForDisagreement(id.parent);
  return nullptr;
}

void Lineage::AbortForDisagreement(const TaskId& task) {
  link_.Abort(
      fmt::format("two attempts at task {} disagree: either a processor is faulty or Tine has let something "
                  "unrepeatable through; please report it",
                  task.ToString()));
}

}  // namespace tine::schedule
