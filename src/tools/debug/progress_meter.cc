#include "tools/debug/progress_meter.h"

#include <algorithm>

#include "execute/program/program.h"

namespace tine {
namespace {

// By the starts of their symbols.
std::set<abi::Address> FindFunctions(const Program& program, std::initializer_list<std::string_view> names) {
  std::set<abi::Address> found;
  for (const ElfFile::Symbol& symbol : program.elf().symbols) {
    const auto matches = [&](std::string_view name) { return symbol.name.starts_with(name); };
    if (symbol.function && std::ranges::any_of(names, matches) && program.IsCode(symbol.address)) {
      found.insert(symbol.address);
    }
  }
  return found;
}

}  // namespace

ProgressMeter::ProgressMeter(const Program& program, const GuestMemory& memory, bool has_own_ticks)
    : reader_(program),
      memory_(memory),
      phase_(has_own_ticks || !reader_.shows_progress() ? Phase::kCounting : Phase::kBeginning),
      endings_(FindFunctions(program, {"_ZN4tine5guest8FailTaskE", "_ZN4tine5guest14ExitWithStatusE",
                                       "_ZN4tine5guest13EndInConflictE", "__tine_out_of_ticks"})) {
  tripwires_ =
      is_counting() ? endings_ : FindFunctions(program, {"_ZN4tine5guest14RestartTimeoutE", "__tine_call_closure"});
}

Result<std::uint64_t> ProgressMeter::Read() const {
  if (phase_ == Phase::kEnding) return TaskPosition::kFailing;
  return is_counting() ? TRY(reader_.Read(memory_)).progress : held_;
}

Result<> ProgressMeter::OnTripwire() {
  tripwires_ = phase_ == Phase::kBeginning ? endings_ : std::set<abi::Address>();
  return Enter(phase_ == Phase::kBeginning ? Phase::kCounting : Phase::kEnding);
}

Result<> ProgressMeter::OnCall(abi::Call call) {
  if (call == abi::Call::kBeginRollback && is_counting()) return Enter(Phase::kInRollback);
  if (call == abi::Call::kRollBack && phase_ == Phase::kInRollback) return Enter(Phase::kCounting);
  return call == abi::Call::kExit ? Enter(Phase::kEnding) : Result<>();
}

Result<> ProgressMeter::Enter(Phase phase) {
  if (is_counting()) held_ = TRY(Read());
  phase_ = phase;
  return {};
}

}  // namespace tine
