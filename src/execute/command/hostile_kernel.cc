// A kernel for tests, which makes whatever host calls its arguments say: seven words for each. A word is a number in
// hex, or an x and then bytes in hex, which stands for their address. It prints each result, as eight bytes.

#include <linux/futex.h>
#include <sys/syscall.h>

#include "abi/command.h"
#include "abi/host_call.h"

namespace {

using namespace tine::abi::command;
using tine::abi::HostCall;

[[gnu::section(".header"), gnu::used]] constexpr KernelHeader kHeader;

int Digit(char digit) { return digit <= '9' ? digit - '0' : digit - 'a' + 10; }

long TakeWord(char*& next) {
  long word = 0;
  if (*next == 'x') {
    char* bytes = next++;
    word = reinterpret_cast<long>(bytes);
    for (; *next != '\0'; next += 2) *bytes++ = static_cast<char>(Digit(next[0]) << 4 | Digit(next[1]));
  }
  for (; *next != '\0'; ++next) word = word << 4 | Digit(*next);
  ++next;
  return word;
}

template <class Payload>
void Send(Message::Kind kind, Payload payload) {
  const struct {
    Message message;
    Payload payload;
  } whole = {{kind, sizeof payload}, payload};
  HostCall(SYS_write, kMessagesPipe, &whole, sizeof whole);
}

[[noreturn]] void Sleep() {
  static int never = 0;
  for (;;) HostCall(SYS_futex, &never, FUTEX_WAIT, 0);
}

}  // namespace

extern "C" [[noreturn, gnu::used]] void Obey() {
  auto* const launch = reinterpret_cast<Launch*>(kKernelAddress + kKernelBytes);
  char* next = reinterpret_cast<char*>(launch) + Launch::kStringsOffset + sizeof "/";
  for (std::uint64_t call = 0; call < launch->argument_count / 7; ++call) {
    long words[7];
    for (long& word : words) word = TakeWord(next);
    const long result = HostCall(words[0], words[1], words[2], words[3], words[4], words[5], words[6]);
    if (words[0] == SYS_clone && result == 0) Sleep();
    Send(Message::Kind::kStdout, result);
  }
  Send(Message::Kind::kEnd, End{.ending = Ending::kExited});
  Sleep();
}

asm(".text; .globl _start; _start: lea stack_top(%rip), %rsp; call Obey\n"
    ".bss; .balign 64; .skip 16384; stack_top:; .text");
