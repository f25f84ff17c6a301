"""A log that max_ticks cut short is the start of the whole."""

import pytest

from harness.listed import write_list

SOURCE = """
#include <cstdio>
#include <fstream>
#include <iostream>
#include <sstream>
struct Logger : std::stringbuf {
  FILE* log = std::fopen("log", "w");
  int sync() override {
    for (char letter : str()) std::fputc(letter, log);
    return str(""), 0;
  }
};
int main(int, char** argv) {
  *argv[1] == 'c' ? std::cout.rdbuf((new std::ofstream("log"))->rdbuf()) : std::cout.rdbuf(new Logger);
  for (long line = 0;; ++line) std::cout << line << std::string(40, '.') << std::endl;
}"""


STILL_OPEN = pytest.param("own", marks=pytest.mark.xfail(strict=True, reason="W109: its sync is cut short, and called again"))


@pytest.mark.parametrize("buffer", ["control", STILL_OPEN])
def test_max_ticks_repeats_nothing(tine, compile_program, tmp_path, buffer):
    tests = {f"t{cap}": {"max_ticks": cap} for cap in range(2000, 2050, 10)}
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, tests, args=[buffer]), compile_program(SOURCE))
    whole = "".join(f"{line}{'.' * 40}\n" for line in range(3000)).encode()
    assert [name for name in tests if not whole.startswith(outcome.files[f"{name}/log"])] == []
