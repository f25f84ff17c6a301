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
struct Buffered : std::streambuf {
  FILE* log = std::fopen("log", "w");
  char room[16];
  int overflow(int letter) override {
    for (char* next = pbase(); next < pptr(); ++next) std::fputc(*next, log);
    return setp(room, room + 16), letter == EOF ? 0 : std::fputc(letter, log);
  }
  int sync() override { return overflow(EOF); }
};
ssize_t Write(void* log, const char* text, size_t size) {
  for (size_t i = 0; i < size; ++i) std::fputc(text[i], static_cast<FILE*>(log));
  return size;
}
int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "control") std::cout.rdbuf((new std::ofstream("log"))->rdbuf());
  if (how == "own") std::cout.rdbuf(new Logger);
  if (how == "full") std::cout.rdbuf(new Buffered);
  FILE* file = how == "function" ? fopencookie(std::fopen("log", "w"), "w", {.write = Write}) : nullptr;
  for (long line = 0; file; ++line) std::fprintf(file, "%ld%s\\n", line, std::string(40, '.').c_str());
  for (long line = 0;; ++line) std::cout << line << std::string(40, '.') << std::endl;
}"""


@pytest.mark.parametrize("buffer", ["control", "own", "full", "function"])
def test_max_ticks_repeats_nothing(tine, compile_program, tmp_path, buffer):
    tests = {f"t{cap}": {"max_ticks": cap} for cap in range(2000, 2050, 10)}
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, tests, args=[buffer]), compile_program(SOURCE))
    whole = "".join(f"{line}{'.' * 40}\n" for line in range(3000)).encode()
    assert [name for name in tests if not whole.startswith(outcome.files[f"{name}/log"])] == []


@pytest.mark.parametrize("limit", [{"max_ticks": 2000}, {"timeout": 1}], ids=str)
def test_a_limit_lets_a_logger_finish_its_line(tine, compile_program, tmp_path, limit):
    slow = SOURCE.replace("str()) std::fputc(letter, log);",
                          "str()) { std::fputc(letter, log); for (volatile int i = 0; i < 999;) i = i + 1; }")
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, {"t": limit}, args=["own"]), compile_program(slow))
    lines = outcome.files["t/log"].decode().splitlines(keepends=True)
    assert outcome.code == 1 and lines[-1] == f"{len(lines) - 1}{'.' * 40}\n"
