#include "toolchain/kernel/debug/stops.h"

#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/cpu/code_cache.h"
#include "toolchain/kernel/debug/attachment.h"
#include "toolchain/kernel/debug/requests.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

using abi::command::Ending;
using enum StopReason;

// Of a process whose start the debugger has been told of, or is about to be.
struct Known {
  std::optional<StopReason> start = kForked;
  std::string last_written;  // Less than the sought text, which may be split between calls.
  bool has_printed = false;
};

std::map<int, Known>& AllKnown() {
  static std::map<int, Known> known;
  return known;
}

bool WritesSoughtText(const Registers& registers, Known& known) {
  const std::uint64_t number = registers[kRax];
  Result<Buffers> buffers = Error(ENOSYS);
  if (number == SYS_write || number == SYS_pwrite64) buffers = Buffers::Of(registers[kRsi], registers[kRdx], PROT_READ);
  if (number == SYS_writev || number == SYS_pwritev) {
    buffers = Buffers::OfVector({registers[kRsi]}, registers[kRdx], PROT_READ);
  }
  while (buffers && buffers->size() > 0) {
    std::string& text = known.last_written += buffers->Take(std::min(buffers->size(), kMiB));
    if (text.contains(SoughtText())) return true;
    text.erase(0, text.size() - std::min(text.size(), SoughtText().size() - 1));
  }
  return false;
}

// False if the debugger has moved the running thread.
bool StopAndStay(StopReason why, std::uint64_t value) {
  const Address pc = ThisThread().registers.rip;
  StopForDebugger(why, ThisThread(), value);
  return ThisThread().registers.rip == pc;
}

// The one that was running; but the newest, if that one has ended, or if the test has failed while it waited.
Thread* ThreadAtEnd(Ending ending) {
  Thread* newest = nullptr;
  for (const auto& thread : AllThreads()) {
    if (thread->has_ended || !AllKnown().contains(thread->process->id)) continue;
    if (thread.get() == this_thread && (ending != Ending::kFailed || !thread->call.is_repeated)) return this_thread;
    newest = thread.get();
  }
  return newest;
}

}  // namespace

Attachment& TheAttachment() {
  static Attachment attachment;
  return attachment;
}

bool IsAttachedToThisSpace() { return TheAttachment().process && TheAttachment().process->space.get() == this_space; }

bool IsTrap(Address pc) { return IsAttachedToThisSpace() && TheAttachment().traps.contains(pc); }

void ForgetBreakpoints(Address begin, Address end) {
  std::set<Address>& breakpoints = TheAttachment().breakpoints;
  if (IsAttachedToThisSpace()) breakpoints.erase(breakpoints.lower_bound(begin), breakpoints.lower_bound(end));
}

void StopForDebugger(StopReason why, Thread& thread, std::uint64_t value) {
  const Process& process = *thread.process;
  const abi::command::Stop stop = {.why = why,
                                   .process = static_cast<std::uint32_t>(process.id),
                                   .parent = process.parent ? static_cast<std::uint32_t>(process.parent->id) : 0,
                                   .thread = static_cast<std::uint32_t>(thread.id),
                                   .value = value};
  SendToNode(MessageKind::kStopped, Text(BytesOf(stop), process.name));
  ServeDebugger(/*may_write_registers=*/why != kEnded && why != kTestEnds && why != kSignalled);
}

void NoteProgramLoaded() {
  AllKnown()[ThisProcess().id].start = kLoaded;
  if (TheAttachment().process == ThisThread().process) TheAttachment() = {.process = ThisThread().process};
}

void StopIfProcessIsNew() {
  if (const auto start = std::exchange(AllKnown()[ThisProcess().id].start, std::nullopt)) {
    StopForDebugger(*start, ThisThread());
  }
}

bool StopIfItPrints() {
  Known& known = AllKnown()[ThisProcess().id];
  if (SoughtText().empty() || known.has_printed || !WritesSoughtText(ThisThread().registers, known)) return true;
  known.has_printed = true;
  const bool has_stayed = StopAndStay(kPrints, ThisThread().registers[kRdi]);
  if (has_stayed) TheAttachment().NoteMove(ThisThread());
  return has_stayed;
}

bool StopBeforeDeath(int signal) { return StopAndStay(kDies, signal); }

void StopBeforeHandler(int signal) {
  if (TheAttachment().IsSeen(ThisThread())) StopForDebugger(kSignalled, ThisThread(), signal);
  TheAttachment().NoteMove(ThisThread());
}

void StopAtEndOfProcess(int wait_status) {
  StopForDebugger(kEnded, ThisThread(), wait_status);
  AllKnown().erase(ThisProcess().id);
  if (TheAttachment().process == ThisThread().process) TheAttachment() = {};
}

// gdb steps one thread alone to take it past a breakpoint, which is cleared meanwhile. So no other may run first.
void StopIfSteppedAlone() {
  Attachment& attachment = TheAttachment();
  if (!attachment.HasStepped(ThisThread()) || attachment.motion.only_thread == 0 || ThisProcess().next_program) return;
  if (!ThisThread().has_ended) return StopForDebugger(kStepped, ThisThread());
  attachment.motion.only_thread = 0;
}

void StopAfterPause() {
  const std::shared_ptr<Process>& process = TheAttachment().process;
  if (!process || process->next_program) return;
  const bool is_running = ThisThread().process == process && !ThisThread().has_ended;
  StopForDebugger(kInterrupted, is_running ? ThisThread() : *process->threads[0]);
}

void StopAtEndOfTest(Ending ending, void (*end)()) {
  static Ending told_ending;
  static void (*told_end)();
  if (Thread* const thread = ThreadAtEnd(ending)) {
    told_ending = ending;
    told_end = end;
    if (this_space == nullptr) RunInProcessOf(*thread->process->space, [] { StopAtEndOfTest(told_ending, told_end); });
    StopForDebugger(kTestEnds, *thread, std::to_underlying(ending));
  }
  end();
  __builtin_unreachable();
}

bool StopBeforeInstruction() {
  Attachment& attachment = TheAttachment();
  Thread& thread = ThisThread();
  const Address& pc = thread.registers.rip;
  const auto is_seen = [&] { return attachment.IsSeen(thread); };
  // Only a thread that has come here by itself shows that the trap is in the way.
  if (attachment.traps.contains(pc) && !attachment.breakpoints.contains(pc) && !attachment.IsStepping(thread)) {
    attachment.traps.erase(pc);
    code_cache.Empty();
  }
  while (is_seen()) {
    if (const std::optional<Address> changed = attachment.watches.TakeChange()) {
      StopForDebugger(kChanged, thread, *changed);
    } else if (attachment.HasStepped(thread)) {
      StopForDebugger(kStepped, thread);
    } else if (attachment.breakpoints.contains(pc)) {
      StopForDebugger(kBreakpoint, thread);
    } else {
      break;
    }
  }
  attachment.NoteMove(thread);
  return attachment.IsStepping(thread) || attachment.traps.contains(pc);
}

}  // namespace tine::kernel
