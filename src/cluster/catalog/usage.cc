#include "cluster/catalog/usage.h"

#include <algorithm>

#include "cluster/catalog/scratch_run.h"

namespace tine {

std::uint64_t UserUsage::bytes() const {
  std::uint64_t sum = other_bytes;
  for (const SharedFile& file : largest) sum += file.bytes;
  return sum;
}

void UserUsage::Merge(const UserUsage& of_another_shard) {
  runs += of_another_shard.runs;
  cpu_time += of_another_shard.cpu_time;
  other_bytes += of_another_shard.other_bytes;
  std::vector<SharedFile> both;
  std::ranges::set_union(largest, of_another_shard.largest, std::back_inserter(both), std::greater());
  largest = std::move(both);
}

UsageLedger::Charge UsageLedger::Charge::Of(const RunEntry& entry) {
  Charge charge{.is_listed = !entry.removed() && !entry.spec.excerpt,
                .was_removed = entry.binned && !entry.binned->expired && !entry.spec.excerpt,
                .cpu_time = std::chrono::ceil<std::chrono::milliseconds>(std::max(entry.task_cpu_time, {}))};
  if (!charge.is_listed && !charge.was_removed) return charge;
  if (entry.trail) charge.output_bytes = entry.trail->files.size_bytes();
  if (entry.progress && entry.stage == RunStage::kOpen && !IsScratchRun(entry))
    charge.output_bytes += entry.progress->bytes;
  for (const Part& part : entry.parts) {
    if (part.is_output()) {
      charge.output_bytes += part.bytes();
    } else {
      charge.inputs.push_back({part.bytes(), std::hash<Hash>()(part.file.root)});
    }
  }
  return charge;
}

void UsageLedger::Add(const std::string& user, const Charge& charge) {
  Totals& own = totals_[user];
  ++own.charges;
  own.runs += charge.is_listed;
  own.cpu_ms += charge.cpu_time.count();
  Totals& totals = totals_[PayerOfBytes(user, charge)];
  ++totals.charges;
  totals.bytes += charge.output_bytes;
  for (const SharedFile& file : charge.inputs) {
    if (totals.uses[file]++ == 0) totals.bytes += file.bytes;
  }
}

void UsageLedger::Remove(const std::string& user, const Charge& charge) {
  Totals& own = totals_.at(user);
  own.runs -= charge.is_listed;
  own.cpu_ms -= charge.cpu_time.count();
  if (--own.charges == 0) totals_.erase(user);
  Totals& totals = totals_.at(PayerOfBytes(user, charge));
  totals.bytes -= charge.output_bytes;
  for (const SharedFile& file : charge.inputs) {
    if (--totals.uses.at(file) > 0) continue;
    totals.bytes -= file.bytes;
    totals.uses.erase(file);
  }
  if (--totals.charges == 0) totals_.erase(PayerOfBytes(user, charge));
}

UsageByUser UsageLedger::Read(const std::string& user) const {
  UsageByUser all;
  for (const auto& [name, totals] : totals_) {
    if (!user.empty() && name != user && name != kBinOf + user) continue;
    UserUsage& usage = all[name];
    usage = {.runs = totals.runs, .cpu_time = std::chrono::milliseconds(totals.cpu_ms), .other_bytes = totals.bytes};
    for (const auto& [file, uses] : totals.uses) {
      if (usage.largest.size() == kMostLargestFiles) break;
      usage.largest.push_back(file);
      usage.other_bytes -= file.bytes;
    }
  }
  return all;
}

}  // namespace tine
