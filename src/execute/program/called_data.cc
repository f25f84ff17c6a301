#include "execute/program/called_data.h"

#include <algorithm>
#include <cstring>
#include <map>

namespace tine {
namespace {

using Flow = Instruction::Flow;

constexpr int kMostInstructions = 256;

// Tables often spell an instruction of one byte, such as `pushf`, so those do not count.
std::optional<Instruction> UnrepeatableIn(ByteView function, std::int64_t& work_left) {
  std::optional<Instruction> found;
  FlagSet undefined = 0;
  for (int count = 0; count < kMostInstructions && --work_left > 0; ++count) {
    const Instruction instruction = Instruction::Decode(function);
    if (instruction.flow == Flow::kReturn) return found;
    if (instruction.is_unlikely || !instruction.falls_through()) break;
    const bool must_trap = !instruction.runs_natively() && !instruction.traps_unpatched && instruction.length > 1;
    if (!found && (must_trap || (instruction.flags_read & undefined) != 0)) found = instruction;
    undefined = (undefined & ~instruction.flags_replaced) | instruction.flags_undefined;
    function = function.subspan(instruction.length);
  }
  return std::nullopt;
}

// That of its operand in memory comes first.
std::array<abi::Address, 4> AddressesIn(const Instruction& instruction, abi::Address next) {
  const auto from_next = [&](std::optional<std::int64_t> distance) { return distance ? next + *distance : 0; };
  return {instruction.operand_address.value_or(from_next(instruction.operand_distance)),
          from_next(instruction.target_distance), instruction.constants[0], instruction.constants[1]};
}

}  // namespace

std::optional<CalledData> FindCalledData(ByteView code, const CodeClues& clues, const CodeMap& map,
                                         const std::stop_token& stop) {
  struct Source {
    CalledData data;
    bool is_accounted_for;
  };
  std::map<abi::Address, Source> sources;  // By the address of the data, or of a word that points at it.
  std::int64_t work_left = std::ssize(code) + kMostInstructions;
  for (std::size_t at = 0; at < code.size() && !stop.stop_requested(); ++at) {
    if (!map.IsLabelOfData(at)) continue;
    if (const auto found = UnrepeatableIn(code.subspan(at), work_left)) sources[clues.base + at] = {{at, *found}, true};
  }
  if (sources.empty()) return std::nullopt;

  const std::map<abi::Address, Source> suspects = sources;
  for (const auto& [address, table] : clues.data) {
    abi::Address pointer = 0;
    for (std::size_t at = 0; at + sizeof pointer <= table.size(); at += sizeof pointer) {
      std::memcpy(&pointer, &table[at], sizeof pointer);
      if (suspects.contains(pointer)) sources.try_emplace(address + at, suspects.at(pointer).data, false);
    }
  }
  for (std::size_t i = 1; i < map.bounds().size(); ++i) {
    const std::size_t begin = map.bounds()[i - 1], end = map.bounds()[i];
    std::optional<CalledData> taken;
    bool calls = false;
    for (std::size_t at = begin; at < end && !stop.stop_requested(); ++at) {
      if (!map.StartsInstruction(at)) continue;
      const Instruction instruction = map.InstructionAt(at);
      const std::size_t next = at + instruction.length, target = next + instruction.target_distance.value_or(0);
      const bool leaves = instruction.flow != Flow::kOnward && (target < begin || target > end);
      calls |= instruction.flow == Flow::kCall || instruction.flow == Flow::kIndirectJump || leaves;
      const auto addresses = AddressesIn(instruction, clues.base + next);
      for (const abi::Address address : addresses) {
        // A variable's own address is also that of the end of its neighbour, so only a load of it tells.
        const auto source = sources.find(address);
        if (source == sources.end() || (address != addresses[0] && !suspects.contains(address))) continue;
        source->second.is_accounted_for = true;
        taken = source->second.data;
      }
    }
    if (taken && calls) return taken;
  }
  const auto loose = std::ranges::find_if(sources, [](const auto& entry) { return !entry.second.is_accounted_for; });
  return loose == sources.end() ? std::nullopt : std::optional(loose->second.data);
}

}  // namespace tine
