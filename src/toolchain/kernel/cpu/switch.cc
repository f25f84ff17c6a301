#include "toolchain/kernel/cpu/switch.h"

#include <asm/prctl.h>
#include <sys/prctl.h>
#include <ucontext.h>
#include <cstddef>
#include <cstring>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {

PER_PROCESS Cpu cpu;

namespace {

alignas(64) PER_PROCESS std::array<char, 1 << 20> kernel_stack{};
alignas(64) PER_PROCESS std::array<char, 1 << 20> signal_stack{};
PER_PROCESS HostFault last_fault;
PER_PROCESS Address thread_pointer = 0;

// clang-format off
#define FOR_EACH_REGISTER(instruction) \
  ".set at, 0; .irp name, rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15\n" \
  ".if at - 8 * 4\n" instruction "\n.endif; .set at, at + 8; .endr\n"

[[gnu::naked]] void ReturnToKernel() {
  asm("mov %%gs:%c0, %%rsp; cld\n"
      ".irp name, r15, r14, r13, r12, rbp, rbx; pop %%\\name; .endr; ret"
      : : "i"(offsetof(Cpu, kernel_stack)));
}

// Signals have a stack of their own, so %rsp can point at the registers.
[[gnu::naked]] void Enter(Registers* /*registers*/) {
  asm(".irp name, rbx, rbp, r12, r13, r14, r15; push %%\\name; .endr\n"
      "mov %%rsp, %%gs:%c0\n"
      "mov $7, %%eax; xor %%edx, %%edx; xrstor64 %c1(%%rdi)\n"
      "pushq %c2(%%rdi); popfq\n"
      "mov %%rdi, %%rsp\n"
      FOR_EACH_REGISTER("mov at(%%rsp), %%\\name")
      "mov 8 * 4(%%rsp), %%rsp\n"
      "jmp *%%gs:%c3"
      : : "i"(offsetof(Cpu, kernel_stack)), "i"(offsetof(Registers, vectors)), "i"(offsetof(Registers, flags)),
          "i"(offsetof(Cpu, target)));
}

[[gnu::naked]] void ReturnFromSignal() { asm("mov %0, %%eax; syscall" : : "i"(SYS_rt_sigreturn)); }
// clang-format on

void OnSignal(int signal, siginfo_t* info, ucontext_t* context) {
  const greg_t* const general = context->uc_mcontext.gregs;
  const Address rip = general[REG_RIP];
  const bool is_in_kernel = rip - abi::command::kKernelAddress < abi::command::kKernelBytes;
  if (signal == abi::command::kInterruptSignal) {
    // Only the process whose turn it is can be outside the kernel. The result is as of the last call, so the command's
    // registers are of no use.
    if (!is_in_kernel && TimeIsUp()) EndAsTimedOut();
    if (rip >= kUserEnd || !PauseIsWanted()) return;  // Translated code soon comes back by itself.
  } else if (info->si_code <= 0) {
    MustSucceed(-1, "run without signals from other processes");
  }
  if (is_in_kernel && signal == SIGBUS) MustSucceed(-1, "have more memory");
  if (is_in_kernel) Crash(Text("signal ", signal, " at 0x", Hex(rip)));

  Registers& registers = *cpu.registers;
  for (std::size_t i = 0; i < kOrderInContext.size(); ++i) registers[kOrderInContext[i]] = general[i];
  registers.rip = rip;
  registers.flags = (general[REG_EFL] & Registers::kUserFlags) | Registers::kFixedFlags;
  std::memcpy(static_cast<void*>(&registers.vectors), context->uc_mcontext.fpregs, sizeof registers.vectors);
  registers.vectors.components &= VectorState::kAll;
  last_fault = {signal, info->si_code, reinterpret_cast<Address>(info->si_addr), (general[REG_ERR] & 2) != 0};
  ReturnToKernel();  // No signal is blocked in a handler, so it need not return.
}

}  // namespace

// clang-format off
[[gnu::naked]] void LeaveCommand() {
  asm("mov %%rsp, %%gs:%c0; mov %%gs:%c1, %%rsp\n"
      FOR_EACH_REGISTER("mov %%\\name, at(%%rsp)")
      "mov %%rsp, %%rdi; mov %%gs:%c2, %%rsp\n"
      "pushfq; popq %c3(%%rdi)\n"
      "mov %%gs:%c0, %%rax; mov %%rax, 8 * 4(%%rdi)\n"
      "mov $7, %%eax; xor %%edx, %%edx; xsave64 %c4(%%rdi)\n"
      "jmp %P5"
      : : "i"(offsetof(Cpu, saved_rsp)), "i"(offsetof(Cpu, registers)), "i"(offsetof(Cpu, kernel_stack)),
          "i"(offsetof(Registers, flags)), "i"(offsetof(Registers, vectors)), "X"(ReturnToKernel));
}
// clang-format on

HostFault EnterCommand(Registers& registers, Address code) {
  if (thread_pointer != registers.thread_pointer) {
    thread_pointer = registers.thread_pointer;
    MustSucceed(HostCall(SYS_arch_prctl, ARCH_SET_FS, thread_pointer), "set a thread's pointer");
  }
  last_fault = {};
  cpu.registers = &registers;
  cpu.target = code;
  void (*volatile enter)(Registers*) = Enter;  // So that the compiler assumes nothing of what it changes.
  enter(&registers);
  return last_fault;
}

// Recent releases of Linux let two calls, meant for uprobes, past every filter. This raises the same SIGSYS for them.
void TrapEveryCall() {
  HostCall(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, abi::command::kKernelAddress,
           abi::command::kKernelBytes, 0);
}

void PrepareHostProcess() {
  TrapEveryCall();
  constexpr std::string_view kWhat = "handle its faults";
  MustSucceed(HostCall(SYS_arch_prctl, ARCH_SET_GS, &cpu), kWhat);
  if ((launch().options & abi::command::kCheckSweep) != 0) HostCall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  const stack_t stack = {.ss_sp = signal_stack.data(), .ss_flags = 0, .ss_size = signal_stack.size()};
  MustSucceed(HostCall(SYS_sigaltstack, &stack), kWhat);
  constexpr std::uint64_t kHasRestorer = 0x0400'0000;
  const std::uint64_t action[] = {reinterpret_cast<Address>(&OnSignal),
                                  SA_SIGINFO | SA_ONSTACK | SA_NODEFER | kHasRestorer,
                                  reinterpret_cast<Address>(&ReturnFromSignal), 0};
  const std::uint64_t none = 0;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, abi::command::kInterruptSignal}) {
    MustSucceed(HostCall(SYS_rt_sigaction, signal, +action, 0, sizeof none), kWhat);
  }
  MustSucceed(HostCall(SYS_rt_sigprocmask, SIG_SETMASK, &none, 0, sizeof none), kWhat);
}

void RestartStack(void (*function)()) {
  asm volatile("mov %0, %%rsp; call *%1" : : "r"(kernel_stack.end()), "r"(function) : "memory");
  __builtin_unreachable();
}

}  // namespace tine::kernel
