#include "compute/schedule/stand_ins.h"

#include "compute/schedule/payoff.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostForks = 64;
constexpr std::uint32_t kFewestMakers = 16;
constexpr std::uint64_t kMadePerRead = 4;  // Makers that read more may need data that this node lacks.
constexpr Duration kLongestMaker = 500ms;
// With all of a node's slots, stand-ins must make at least this share of what its wire brings.
constexpr int kWirePerStandIns = 4;
constexpr Duration kPatience = 2s;
constexpr int kTimesAsLongAsUsual = 10;

}  // namespace

void StandIns::Observe(const Lineage::Family& family, const Cost& cost, bool is_plain) {
  if (!family.spec || family.spec->count < kFewestMakers || link_.ticket()->job.tests) return;
  if (link_.peers().live().empty()) return;
  if (makers_.size() == kMostForks && !makers_.contains(family.id)) makers_.erase(makers_.begin());
  Makers& makers = makers_.try_emplace(family.id, &family).first->second;
  ++makers.count;
  makers.cpu += cost.cpu;
  makers.made_bytes += cost.made.size_bytes;
  makers.read_bytes += cost.data.bytes - std::min<std::uint64_t>(cost.data.bytes, cost.made.size_bytes);
  makers.is_unfit |= !is_plain;
}

const Lineage::Family* StandIns::FamilyIfWorthRunning(const TaskId& task, std::size_t blobs) const {
  const Makers* makers = Find(task);
  if (makers == nullptr || makers->is_unfit || makers->read_bytes * kMadePerRead > makers->made_bytes) return nullptr;
  // What is made here is spilled when memory is short, where a copy would just be dropped.
  const std::uint64_t bytes_each = makers->made_bytes / makers->count;
  if (bytes_each > link_.options().task_bytes / 2 / makers->family->spec->count) return nullptr;
  const Duration each = makers->cpu / makers->count;
  const bool is_quicker =
      each < kLongestMaker && each < TimeToMove(blobs * kBlockBytes) * link_.options().slots * kWirePerStandIns;
  return is_quicker ? makers->family : nullptr;
}

bool StandIns::Begin(const TaskId& task) {
  Makers& makers = FindForkOf(makers_, task)->second;
  if (boost::icl::contains(makers.begun, task.number())) return false;
  makers.begun.add(task.number());
  under_way_[task] = link_.now();
  return true;
}

bool StandIns::HasRun(const TaskId& task) const {
  const Makers* makers = Find(task);
  return makers != nullptr && boost::icl::contains(makers->begun, task.number());
}

void StandIns::GiveUp(const TaskId& task) {
  if (Find(task) != nullptr) FindForkOf(makers_, task)->second.is_unfit = true;
}

bool StandIns::IsOverdue(const TaskId& task) const {
  const Makers* makers = Find(task);
  return makers == nullptr ||
         link_.now() - under_way_.at(task) > kPatience + kTimesAsLongAsUsual * (makers->cpu / makers->count);
}

const StandIns::Makers* StandIns::Find(const TaskId& task) const {
  const auto found = task.empty() || task.is_root() ? makers_.end() : FindForkOf(makers_, task);
  if (found == makers_.end()) return nullptr;
  return task.number() - found->first.first_child < found->second.family->spec->count ? &found->second : nullptr;
}

}  // namespace tine::schedule
