// What a signal's handler finds on its stack. It is laid out as by Linux, and holds nothing that depends on the host.

#include <ucontext.h>
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/simulators.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kRedZoneBytes = 128;
constexpr int kDisarmsStack = 1 << 31;  // SS_AUTODISARM.

struct Context {
  std::uint64_t flags = 0;
  Address link = 0;
  stack_t stack{};
  mcontext_t machine{};
  SignalSet mask = 0;
};

struct Frame {
  Address return_address = 0;
  Context context;
  siginfo_t info{};
};

Frame MakeFrame(const Thread& thread, const siginfo_t& info, Address vectors_at) {
  const Registers& registers = thread.registers;
  Frame frame{.return_address = thread.process->actions[info.si_signo].restorer, .info = info};
  greg_t* const general = frame.context.machine.gregs;
  for (std::size_t i = 0; i < kOrderInContext.size(); ++i) general[i] = registers[kOrderInContext[i]];
  general[REG_RIP] = registers.rip;
  general[REG_EFL] = Registers::kFixedFlags | (registers.flags & Registers::kDirectionFlag);
  general[REG_CSGSFS] = 0x002b'0000'0000'0033;
  if ((info.si_signo == SIGSEGV || info.si_signo == SIGBUS) && info.si_code > 0) {
    general[REG_CR2] = reinterpret_cast<greg_t>(info.si_addr);
    general[REG_TRAPNO] = info.si_code == SI_KERNEL ? 13 : 14;
    if (info.si_code != SI_KERNEL) general[REG_ERR] = static_cast<greg_t>(thread.fault_error);
  }
  frame.context.machine.fpregs = reinterpret_cast<fpregset_t>(vectors_at);
  frame.context.stack.ss_sp = thread.signal_stack.ss_sp;
  frame.context.stack.ss_flags = thread.signal_stack.ss_flags;
  frame.context.stack.ss_size = thread.signal_stack.ss_size;
  frame.context.mask = thread.mask_after_call.value_or(thread.mask);
  return frame;
}

// Returns where the frame is.
Result<Address> PushFrame(const Thread& thread, const siginfo_t& info) {
  const stack_t& stack = thread.signal_stack;
  const auto bottom = reinterpret_cast<Address>(stack.ss_sp);
  const bool is_on = IsOnSignalStack(thread);
  const bool moves = (thread.process->actions[info.si_signo].flags & SA_ONSTACK) != 0 && stack.ss_size != 0 && !is_on;
  const Address top = moves ? bottom + stack.ss_size : thread.registers[kRsp] - kRedZoneBytes;
  const Address vectors_at = (top - sizeof(VectorState)) & -alignof(VectorState);
  const Address frame_at = ((vectors_at - sizeof(Frame)) & -16) - 8;
  if ((moves || is_on) && frame_at < bottom) return Error(EFAULT);
  VectorState vectors;
  vectors.Take(thread.registers.vectors, VectorState::kAll);
  vectors.components = VectorState::kAll;
  TRY(User<VectorState>{vectors_at}.Store(vectors));
  TRY(User<Frame>{frame_at}.Store(MakeFrame(thread, info, vectors_at)));
  return frame_at;
}

Result<> PopFrame(Thread& thread) {
  Registers& registers = thread.registers;
  const Address frame_at = registers[kRsp] - sizeof(Address);
  const Context context = TRY(User<Context>{registers[kRsp]}.Load());
  const User<VectorState> vectors{reinterpret_cast<Address>(context.machine.fpregs)};
  registers.vectors.Take(vectors ? TRY(vectors.Load()) : VectorState(), VectorState::kAll);
  const greg_t* const general = context.machine.gregs;
  for (std::size_t i = 0; i < kOrderInContext.size(); ++i) registers[kOrderInContext[i]] = general[i];
  registers.rip = general[REG_RIP];
  registers.flags = (general[REG_EFL] & Registers::kUserFlags) | Registers::kFixedFlags;
  if (const auto hidden = ThisSpace().hidden_flags.extract(frame_at)) {
    registers.flags |= hidden.mapped() & ~Registers::kDirectionFlag;
  }
  thread.mask = context.mask & ~kUnblockable;
  if ((context.stack.ss_flags & kDisarmsStack) != 0) thread.signal_stack = context.stack;
  return {};
}

}  // namespace

bool IsOnSignalStack(const Thread& thread) {
  return thread.registers[kRsp] - 1 - reinterpret_cast<Address>(thread.signal_stack.ss_sp) <
         thread.signal_stack.ss_size;
}

void StartHandler(Thread& thread, int signal) {
  if (IsDebugged()) StopBeforeHandler(signal);
  NoteHandledSignal(*thread.process, signal);
  SignalAction& action = thread.process->actions[signal];
  const Result<Address> frame_at = PushFrame(thread, *TakeSignal(thread, SetOf(signal)));
  if (!frame_at) {
    if (signal == SIGSEGV) action.handler = kDefault;
    return RaiseFault(SIGSEGV, SI_KERNEL, 0);
  }
  Registers& registers = thread.registers;
  ThisSpace().hidden_flags[*frame_at] = std::exchange(registers.flags, Registers::kFixedFlags);
  registers[kRdi] = signal;
  registers[kRsi] = *frame_at + offsetof(Frame, info);
  registers[kRdx] = *frame_at + offsetof(Frame, context);
  registers[kRax] = 0;
  registers[kRsp] = *frame_at;
  registers.rip = action.handler;
  registers.vectors = {};
  thread.mask_after_call.reset();
  thread.mask |= (action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : SetOf(signal))) & ~kUnblockable;
  if ((action.flags & SA_RESETHAND) != 0) action.handler = kDefault;
  if ((thread.signal_stack.ss_flags & kDisarmsStack) != 0) thread.signal_stack = Thread().signal_stack;
}

CallResult ReturnFromHandler() {
  if (!PopFrame(ThisThread())) RaiseFault(SIGSEGV, SI_KERNEL, 0);
  return Error(kNoResult);
}

}  // namespace tine::kernel
