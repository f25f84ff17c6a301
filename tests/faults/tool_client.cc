// Starts a tool as Verilator does, and then takes each further argument as a step:
//
//   tool_client TOOL FLAG STEP...
//
// ">TEXT" writes a line, in which % is the child's number. "<" prints a line of reply. "gate" waits at the gate, "spin"
// computes for a while, "branch" calls tine_branch, and "fork" has six children take the remaining steps.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <span>
#include <string>

#include "gate.h"

extern "C" void tine_branch();

namespace {

std::array<int, 2> to_tool, from_tool;

void Take(std::span<char*> steps, std::size_t child) {
  for (; !steps.empty(); steps = steps.subspan(1)) {
    std::string step = steps.front();
    std::ranges::replace(step, '%', static_cast<char>('0' + child));
    if (step == "fork") return tine::parallel_for(6, [&](std::size_t i) { Take(steps.subspan(1), i); });
    if (step == "branch") tine_branch();
    if (step == "gate") WaitAtGate(1);
    for (volatile int spin = 0; step == "spin" && spin < 20'000'000; spin = spin + 1) continue;
    if (step[0] == '>') dprintf(to_tool[1], "%s\n", &step[1]);
    for (char c = 0; step == "<" && c != '\n' && read(from_tool[0], &c, 1) == 1;) std::putchar(c);
    std::fflush(stdout);
  }
}

}  // namespace

int main(int argc, char** argv) {
  pipe(to_tool.data());
  pipe(from_tool.data());
  if (fork() == 0) {
    close(to_tool[1]);
    dup2(to_tool[0], STDIN_FILENO);
    dup2(from_tool[1], STDOUT_FILENO);
    execlp(argv[1], argv[1], argv[2], nullptr);
    _exit(127);
  }
  close(to_tool[0]);
  close(from_tool[1]);
  Take({argv + 3, argv + argc}, 0);
}
