#include "execute/task/task_position.h"

#include "abi/simulator.h"
#include "execute/task/guest_memory.h"

namespace tine {

PositionReader::PositionReader(const Program& program) {
  for (const ElfFile::Symbol& symbol : program.elf().symbols) {
    if (symbol.name == "__tine_work_left") work_left_ = symbol.address;
    if (symbol.name == "__tine_work_in_reserve") work_in_reserve_ = symbol.address;
    if (symbol.name == abi::kTimeSymbol) time_ = symbol.address;
  }
}

Result<TaskPosition> PositionReader::Read(const GuestMemory& memory) const try {
  constexpr std::uint64_t kAboveEveryCap = 1ULL << 63;
  const auto read = [&](std::optional<Address> address) {
    return address ? memory.Read<std::uint64_t>(*address) : Result<std::uint64_t>(0);
  };
  TaskPosition position;
  if (shows_progress()) position.progress = kAboveEveryCap - TRY(read(work_left_)) - TRY(read(work_in_reserve_));
  if (const std::uint64_t time = TRY(read(time_)); time != 0) position.time = time;
  return position;
} catch (const TaskFault&) {
  return Fail(ErrorKind::kNotFound, "the task has protected the page on which its ticks are counted");
}

}  // namespace tine
