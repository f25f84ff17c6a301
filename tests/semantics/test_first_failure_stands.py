"""A failing test keeps its text and its first reason."""

import pytest

from harness.listed import by_name, write_list

SOURCE = r"""
#include <cassert>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <sstream>
void Crash(int) { *static_cast<volatile int*>(nullptr) = 1; }
void Hang(int) { for (volatile int turn = 0;;) turn = 1; }
struct Logger : std::stringbuf {
  int sync() override {
    const std::string text = str();
    str("");
    if (text.starts_with("throw")) throw 1;
    if (text == "crash") Crash(0);
    return std::fputs(text.c_str(), stdout), 0;
  }
};
int main(int, char** argv) {
  const std::string how = argv[1];
  std::fputs("kept\n", std::fopen("log", "w"));
  std::clog.rdbuf(new Logger);
  if (how == "threw") std::clog << "throw, as expected" << std::flush, std::clog.clear();
  how == "threw" || how == "control" ? void(std::clog << "kept\n") : void(std::puts("kept"));
  while (how == "spawn") std::system("dash -c exit >/dev/null");
  if (how == "control_loop") Hang(0);
  if (how == "flush_crashes") std::clog << "crash";
  if (how.starts_with("handler")) std::signal(SIGABRT, how == "handler_hangs" ? Hang : Crash);
  assert(!"first");
}"""


@pytest.mark.parametrize("how", ["control", "threw", "handler_crashes", "handler_hangs", "flush_crashes"])
def test_a_failed_assert_keeps_its_text_and_reason(tine, compile_program, tmp_path, how):
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, {"t": [how]}, timeout=1), compile_program(SOURCE))
    assert outcome.files["t/log"] == outcome.files.get("t/stdout.log") == b"kept\n"
    assert '"first"' in by_name(tine, outcome.result["run"])["t"]["reason"]


@pytest.mark.parametrize("how", ["control_loop", "spawn"])
def test_max_ticks_keeps_the_logs(tine, compile_program, tmp_path, how):
    tests = {f"t{cap}": {"max_ticks": cap} for cap in range(2000, 2200, 20)}
    listed = write_list(tmp_path, tests, args=[how])
    outcome = tine.run("--no-backtrace", "--tests", listed, compile_program(SOURCE), env={"TINE_TOOLS": "dash"})
    assert [name for name in tests if outcome.files[f"{name}/log"] != b"kept\n"] == []
