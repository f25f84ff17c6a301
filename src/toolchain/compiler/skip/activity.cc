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

Activity ActivityProfile::OfRtlName(const Scope& scope, llvm::StringRef path) {
  llvm::StringRef instance = ParentOf(path);
  while (!instance.empty() && CountsIn(scope).lookup(instance) < kLeastSignals) instance = ParentOf(instance);
  const auto [entry, is_new] = of_instance_.try_emplace((IsRoot(scope) ? "" : scope.name.str()) + instance.str());
  if (is_new) {
    std::mt19937_64 dice(llvm::xxh3_64bits(entry->first()));
    for (int i = 0; i < kGuessedChanges; ++i) entry->second.set(dice() % entry->second.size());
  }
  return entry->second;
}

std::optional<Activity> ActivityProfile::Of(const Scope& scope, llvm::StringRef member) {
  const llvm::StringRef name = RtlNameOf(member);
  if (name.empty() || name.starts_with("__V") || (IsRoot(scope) && !name.contains(kDot))) return std::nullopt;
  return OfRtlName(scope, name);
}

}  // namespace tine::skip
