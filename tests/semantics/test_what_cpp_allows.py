"""Two differences from Linux that C++ allows, and that docs/limits.md lists (A28)."""

SOURCE = r"""
#include <tine/tine.h>
#include <chrono>
#include <fstream>
#include <iostream>
int main(int, char** argv) {
  if (*argv[1] == 'f') {
    std::ofstream held("log", std::ios::app);
    held << "x";
    std::ofstream("log", std::ios::app) << "yyy";
    std::cout << held.tellp() << " ";
    tine::fork([] {}).join();
    return !(std::cout << held.tellp());
  }
  int repeated = 0, earlier = 0;
  auto last = std::chrono::steady_clock::now();
  for (int i = 0; i < 100'000; ++i) {
    const auto now = std::chrono::steady_clock::now();
    repeated += now - last < std::chrono::nanoseconds(2), earlier += now < last, last = now;
  }
  std::cout << repeated << " " << earlier;
}"""


def test_a_fork_flushes_a_stream_and_so_moves_one_that_appends(tine, compile_program):
    outcome = tine.run(compile_program(SOURCE), "--", "flush")
    assert (outcome.stdout, outcome.files) == ("1 4", {"log": b"yyyx"}), outcome


def test_a_clock_that_is_read_very_often_stands_still_but_never_goes_back(tine, compile_program):
    repeated, earlier = map(int, tine.run(compile_program(SOURCE), "--", "clock").stdout.split())
    assert repeated > 0 and earlier == 0
