// Where the kernel enters a program that is started as `./prog`. No task comes here, and the C library is never set up,
// so this calls nothing. It hands over to the `tine` that linked the program, or else to one on the PATH.
#include <sys/syscall.h>

#include <array>
#include <climits>

#include "abi/user_folder.h"

namespace tine::guest {
namespace {

using Path = std::array<char, PATH_MAX>;

constexpr int kCannotRun = 127;
constexpr std::string_view kPathVariable = "PATH=", kCommand = "/tine";
constexpr std::string_view kNoTine =
    "this program runs under Tine, but cannot start it: put `tine` on the PATH, and mount /proc\n";

[[gnu::used, gnu::section(".tine.command")]] const std::array<char, 1024> kLinkersTine{};

long Linux(long number, auto first, auto second, auto third) {
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
  return number;
}

[[clang::no_builtin]] void TryEachFolder(const char* variable, char** arguments, char** environment) {
  for (const char c : kPathVariable) {
    if (*variable++ != c) return;
  }
  for (Path path; *variable != '\0'; variable += *variable == ':' ? 1 : 0) {
    char* end = path.data();
    while (*variable != '\0' && *variable != ':' && end + kCommand.size() < &path.back()) *end++ = *variable++;
    for (const char c : kCommand) *end++ = c;
    *end = '\0';
    Linux(SYS_execve, path.data(), arguments, environment);
  }
}

}  // namespace

// The stack has the count of the arguments, the arguments and the environment. entry.S leaves two words free below it.
extern "C" [[noreturn, clang::no_builtin]] void __tine_run_directly(char** stack) {
  char** const environment = stack + reinterpret_cast<long>(stack[0]) + 2;
  char** const arguments = stack - 1;
  Path program;
  if (const long length = Linux(SYS_readlink, "/proc/self/exe", program.data(), program.size() - 1); length > 0) {
    program[length] = '\0';
    arguments[0] = const_cast<char*>("tine");
    arguments[1] = const_cast<char*>(abi::user_folder::kFlag.data());
    arguments[2] = program.data();
    Linux(SYS_execve, kLinkersTine.data(), arguments, environment);
    for (char** variable = environment; *variable != nullptr; ++variable)
      TryEachFolder(*variable, arguments, environment);
  }
  Linux(SYS_write, 2L, kNoTine.data(), kNoTine.size());
  Linux(SYS_exit_group, long{kCannotRun}, 0L, 0L);
  __builtin_trap();
}

}  // namespace tine::guest
