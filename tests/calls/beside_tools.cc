// Uses dash as a tool, beside timers, limits and children. The argument names the case.
#include <sys/wait.h>
#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cassert>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>

namespace {

void Hang() {
  for (volatile unsigned turn = 0;; turn = turn + 1) continue;
}

void PrintMismatch() {
  std::fputs("mismatch\n", std::fopen("log", "w"));
  std::puts("mismatch");
}

void FailBesideExitedTool() {
  PrintMismatch();
  std::FILE* tool = popen("dash -c exit", "w");
  wait(nullptr);
  std::fputs("more\n", tool);
  assert(tool == nullptr);
}

void FillPipeOfBusyTool() {
  PrintMismatch();
  for (std::FILE* tool = popen("dash -c 'while :; do :; done'", "w");;) std::fputs("more\n", tool);
}

void WaitForToolThatWaits() {
  PrintMismatch();
  popen("dash -s", "w");
  wait(nullptr);
}

void HangBeforeExec() {
  PrintMismatch();
  if (fork() != 0) return;
  close_range(0, ~0U, 0);
  Hang();
}

void ReadEmptyPipeUnderTimer() {
  PrintMismatch();
  std::array<int, 2> ends{};
  pipe(ends.data());
  std::signal(SIGALRM, [](int /*signal*/) {});
  ualarm(1000, 1000);
  read(ends[0], ends.data(), 1);
}

void StartToolsUnderTimer() {
  std::signal(SIGALRM, [](int /*signal*/) {});
  ualarm(1000, 1000);
  for (int round = 0; round < 3; ++round) assert(std::system("dash -c 'echo ran'") == 0);
  if (fork() != 0) return;
  std::signal(SIGALRM, SIG_DFL);
  for (volatile int turn = 0; turn < 20'000'000; turn = turn + 1) continue;
  execlp("dash", "dash", "-c", "exit", nullptr);
}

void CloseInChildren() {
  std::FILE* tool = popen("dash -s", "w");
  std::fputs("x=7\n", tool);
  const auto ask = [&](std::size_t number) {
    std::fprintf(tool, "echo $((x + %zu))\n", number);
    assert(pclose(tool) == 0);
  };
  tine::parallel_for(2, ask);
  ask(2);
}

void LeaveInheritedToolAlone() {
  std::FILE* tool = popen("dash -c 'echo parent'", "w");
  tine::parallel_for(2, [](std::size_t /*child*/) { assert(std::system("dash -c 'sleep 0.3; echo child'") == 0); });
  pclose(tool);
}

void JoinStreams() { std::system("dash -c 'for i in `seq 0 2 199`; do echo $i; echo $((i + 1)) >&2; done' 2>&1"); }

void CountTicksOfWaits() {
  const auto count = [](const char* command) {
    return tine::fork([=] { return std::system(command), tine::ticks(); }, {.keep = tine::only()}).join();
  };
  assert(count("dash -c 'for i in `seq 01`; do sleep 0.01; echo; done' > /dev/null") ==
         count("dash -c 'for i in `seq 60`; do sleep 0.01; echo; done' > /dev/null"));
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, void (*)()> cases = {{"FailBesideExitedTool", FailBesideExitedTool},
                                                   {"FillPipeOfBusyTool", FillPipeOfBusyTool},
                                                   {"WaitForToolThatWaits", WaitForToolThatWaits},
                                                   {"HangBeforeExec", HangBeforeExec},
                                                   {"ReadEmptyPipeUnderTimer", ReadEmptyPipeUnderTimer},
                                                   {"StartToolsUnderTimer", StartToolsUnderTimer},
                                                   {"CloseInChildren", CloseInChildren},
                                                   {"LeaveInheritedToolAlone", LeaveInheritedToolAlone},
                                                   {"JoinStreams", JoinStreams},
                                                   {"CountTicksOfWaits", CountTicksOfWaits}};
  cases.at(argv[1])();
}
