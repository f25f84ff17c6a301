#include "tools/debug/landmarks.h"

#include <algorithm>

namespace tine {

void Landmarks::AddBefore(abi::Address address, std::set<abi::Address>& found) {
  constexpr std::size_t kFarthest = 512;
  constexpr std::size_t kSpacing = 64;
  const Function* function = Explore(address);
  if (function == nullptr) return;
  found.insert(function->range.begin);
  auto earlier = function->instructions.find(address);
  for (std::size_t distance = 1; distance <= kFarthest && earlier != function->instructions.begin(); ++distance) {
    --earlier;
    if (distance % kSpacing == 0 || function->callees.contains(*earlier)) found.insert(*earlier);
  }
  const auto call = function->callees.find(address);
  if (const auto callee = call != function->callees.end() ? call->second : std::nullopt) AddExits(*callee, found);
}

void Landmarks::AddExits(abi::Address address, std::set<abi::Address>& found) {
  if (const Function* function = Explore(address)) found.insert(function->exits.begin(), function->exits.end());
}

Landmarks::Function* Landmarks::Explore(abi::Address address) {
  if (!program_.IsCode(address)) return nullptr;
  auto known = functions_.upper_bound(address);
  if (known == functions_.end() || !known->second.range.Contains(address)) {
    const auto& symbols = program_.elf().symbols;
    const auto symbol = std::ranges::find_if(
        symbols, [&](const ElfFile::Symbol& one) { return one.function && address - one.address < one.size; });
    if (symbol == symbols.end()) return nullptr;
    const abi::Range range = {.begin = symbol->address, .end = symbol->address + symbol->size};
    known = functions_.insert_or_assign(range.end, Function{.range = range}).first;
  }

  using enum Instruction::Flow;
  Function& function = known->second;
  for (std::vector ahead = {function.range.begin, address}; !ahead.empty();) {
    const abi::Address at = ahead.back();
    ahead.pop_back();
    if (!function.range.Contains(at) || !program_.IsCode(at) || !function.instructions.insert(at).second) continue;
    const Instruction instruction = Instruction::Decode(program_.OriginalAt(at));
    const abi::Address next = at + instruction.length;
    const auto target = instruction.target_distance.transform([&](std::int64_t distance) { return next + distance; });
    const bool jumps = target && (instruction.flow == kJump || instruction.flow == kConditionalJump);
    if (instruction.falls_through()) ahead.push_back(next);
    if (jumps) ahead.push_back(*target);
    if (instruction.flow == kCall) function.callees[next] = target;
    if (instruction.flow == kReturn || instruction.flow == kIndirectJump ||
        (jumps && !function.range.Contains(*target))) {
      function.exits.insert(at);
    }
  }
  return &function;
}

}  // namespace tine
