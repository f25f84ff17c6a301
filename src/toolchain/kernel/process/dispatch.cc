#include "toolchain/kernel/process/dispatch.h"

#include <algorithm>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/absent_calls.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kSyscallBytes = 2;

constinit CallTable table;

struct NamedCall {
  std::uint64_t number;
  std::string_view name;
};
constexpr NamedCall kNames[] = {
#include "system_call_names.inc"
};

CallResult Handle(std::uint64_t number, const CallTable::Arguments& arguments) {
  if (const CallTable::Handler handler = table.Find(number)) return handler(arguments);
  if (!MayBeAbsent(number)) FailAsUnsupported("called " + CallName(number));
  if (number == SYS_inotify_init || number == SYS_inotify_init1) {
    Warn(Text(ThisProcess().name, " asked to watch files, and was told that this kernel has no inotify"));
  }
  return Error(ENOSYS);
}

// A loop that only computes may still make these.
bool IsOfMemory(std::uint64_t number) {
  constexpr std::uint64_t kOfMemory[] = {SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_brk};
  return std::ranges::count(kOfMemory, number) > 0;
}

bool MovesBytes(std::uint64_t number) {
  constexpr std::uint64_t kMovers[] = {SYS_read,   SYS_write,    SYS_pread64,   SYS_pwrite64, SYS_readv,
                                       SYS_writev, SYS_sendfile, SYS_getrandom, SYS_splice,   SYS_copy_file_range};
  return std::ranges::count(kMovers, number) > 0;
}

// For a call that would wait, with a handler to run.
CallResult Interrupt(Thread& thread, int signal) {
  if (thread.call.done > 0) return thread.call.done;
  if (thread.call.on_signal != OnSignal::kMayRestart || (thread.process->actions[signal].flags & SA_RESTART) == 0) {
    return Error(EINTR);
  }
  thread.registers.rip -= kSyscallBytes;
  return Error(kNoResult);
}

void Trace(const Thread& thread, std::uint64_t number, const CallTable::Arguments& arguments, long result) {
  std::string line = Text(thread.id, " ", CallName(number), "(");
  for (std::size_t i = 0; i < 4; ++i) {
    const auto text = this_space != nullptr ? ReadString(arguments[i], 200) : Error(EFAULT);
    const bool is_text = text && !text->empty() && std::ranges::all_of(*text, [](char c) { return c >= ' '; });
    line += Text(i > 0 ? ", " : "", is_text ? Text("\"", *text, "\"") : Hex(arguments[i]));
  }
  SendToNode(MessageKind::kTrace, Text(line, ") = ", result));
}

}  // namespace

void FillCallTable() {
  for (const auto add :
       {AddMemoryCalls, AddLifeCalls, AddWaitCalls, AddExecCalls, AddIdentityCalls, AddHostCalls, AddSignalCalls,
        AddTimeCalls, AddFutexCalls, AddDescriptorCalls, AddTransferCalls, AddNameCalls, AddAttributeCalls,
        AddPollCalls, AddEpollCalls, AddEventCalls, AddSocketCalls, AddSpliceCalls, AddProcessDescriptorCalls}) {
    add(table);
  }
}

void MakeCall() {
  Thread& thread = ThisThread();
  Registers& registers = thread.registers;
  const std::uint64_t number = static_cast<std::uint32_t>(registers[kRax]);
  const CallTable::Arguments arguments = {registers[kRdi], registers[kRsi], registers[kRdx],
                                          registers[kR10], registers[kR8],  registers[kR9]};
  SpendOnCall();
  tally.CountCall();
  if (!IsOfMemory(number)) NoteOtherCall();
  CallResult result = Handle(number, arguments);
  if (result && MovesBytes(number)) SpendOnBytes(*result);
  if (result == Error(kMustWait)) {
    const int signal = thread.call.on_signal == OnSignal::kGoesOn ? 0 : NextHandledSignal(thread);
    thread.call.is_repeated = true;
    if (signal == 0) return EndTurn();
    result = Interrupt(thread, signal);
  } else if (thread.mask_after_call) {
    thread.mask = *std::exchange(thread.mask_after_call, std::nullopt);
  }
  thread.call = {};
  const long value = result ? *result : -result.error();
  if (result != Error(kNoResult)) registers[kRax] = value;
  for (const std::uint64_t word : {std::uint64_t(thread.id), number, std::uint64_t(value), Now()}) {
    tally.digest = Mix(tally.digest, word);
  }
  if ((launch().options & abi::command::kTraceCalls) != 0) Trace(thread, number, arguments, value);
}

std::string CallName(std::uint64_t number) {
  const auto* const found = std::ranges::find(kNames, number, &NamedCall::number);
  return found != std::end(kNames) ? std::string(found->name) : Text("system call ", number);
}

}  // namespace tine::kernel
