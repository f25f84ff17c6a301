#include "toolchain/compiler/skip/activity.h"

#include <llvm/Support/xxhash.h>

#include <random>

namespace tine::skip {
namespace {

constexpr llvm::StringLiteral kDot = "__DOT__";
constexpr int kGuessedChanges = 10;
// A smaller instance, such as one flip-flop, counts as part of its parent.
constexpr int kLeastSignals = 25;

// Verilator's copy of a register, for a non-blocking assignment, has the register's name behind a prefix.
llvm::StringRef RtlNameOf(llvm::StringRef member) {
  const std::size_t prefix = member.starts_with("__") ? member.find("__Vdly") : llvm::StringRef::npos;
  if (prefix != llvm::StringRef::npos) member = member.drop_front(prefix + 2).split("__").second;
  member.consume_front("__PVT__");
  return member;
}

llvm::StringRef ParentOf(llvm::StringRef path) { return path.contains(kDot) ? path.rsplit(kDot).first : ""; }

bool IsRoot(const Scope& scope) { return scope.name == "TOP" || scope.name.ends_with("___024root"); }

}  // namespace

const ActivityProfile::SignalCounts& ActivityProfile::CountsIn(const Scope& scope) {
  const auto [entry, is_new] = counts_.try_emplace(scope.members);
  if (!is_new) return entry->second;
  for (const Member& member : *scope.members) {
    for (llvm::StringRef path = ParentOf(RtlNameOf(member.name)); !path.empty(); path = ParentOf(path))
      ++entry->second[path];
  }
  return entry->second;
}

Activity ActivityProfile::Guess(const Scope& scope, llvm::StringRef path) {
  llvm::StringRef instance = ParentOf(path);
  while (!instance.empty() && CountsIn(scope).lookup(instance) < kLeastSignals) instance = ParentOf(instance);
  const auto [entry, is_new] = of_instance_.try_emplace((IsRoot(scope) ? "" : scope.name.str()) + instance.str());
  if (is_new) {
    std::mt19937_64 dice(llvm::xxh3_64bits(entry->first()));
    // What never changed in a sample may yet do so, and then likely with the rest of its instance.
    for (int i = 0; i < (measured_->empty() ? kGuessedChanges : 1); ++i) entry->second.set(dice() % entry->second.size());
  }
  return entry->second;
}

// A function may serve many instances, and goes by the first.
std::optional<std::uint64_t> ActivityProfile::KeyOf(const Scope& scope, llvm::StringRef path) {
  const Member* pointer = modules_.TablePointerOf(*scope.type);
  if (pointer == nullptr) return std::nullopt;
  const llvm::DICompositeType& table = *Modules::TargetOf(*pointer);
  const std::vector<Member>& instances = modules_.MembersOf(table);
  auto instance = std::ranges::find(instances, scope.name, &Member::name);
  if (instance == instances.end()) instance = std::ranges::find(instances, scope.type, &Member::type);
  return instance == instances.end() ? std::nullopt : std::optional(KeyOfSignal(table.getName(), instance->name, path));
}

std::optional<Activity> ActivityProfile::Of(const Scope& scope, const Cell& cell) {
  if (!measured_) measured_ = folder_.empty() ? MeasuredActivity() : ReadActivityUnder(folder_);
  const llvm::StringRef name = RtlNameOf(cell.name);
  if (name.empty() || name.starts_with("__V")) return std::nullopt;
  if (measured_->empty()) return IsRoot(scope) && !name.contains(kDot) ? std::nullopt : std::optional(Guess(scope, name));
  if (const std::optional<std::uint64_t> key = KeyOf(scope, name)) {
    const auto found = measured_->find(*key + cell.offset_in_whole_bytes);
    if (found != measured_->end()) return found->second;
  }
  // No sample sees a signal that Verilator has made a function's variable.
  if (cell.local != nullptr && !cell.name.contains("__Vdly")) return std::nullopt;
  return Guess(scope, name);
}

std::vector<abi::activity::Signal> SignalsToSample(const llvm::DICompositeType& table, Modules& modules) {
  std::vector<abi::activity::Signal> signals;
  for (const Member& instance : modules.MembersOf(table)) {
    const llvm::DICompositeType* module = modules.AsModule(instance.type);
    if (module == nullptr) continue;
    for (const Member& member : modules.MembersOf(*module)) {
      if (member.word_bytes == 0 || member.size_bytes > kMostComparedBytes || member.name.starts_with("__V")) continue;
      signals.push_back({KeyOfSignal(table.getName(), instance.name, RtlNameOf(member.name)),
                         instance.offset_bytes + member.offset_bytes, static_cast<std::uint32_t>(member.size_bytes),
                         static_cast<std::uint32_t>(member.word_bytes)});
    }
  }
  return signals;
}

}  // namespace tine::skip
