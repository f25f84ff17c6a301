"""Code that another compiler built loses nothing at a join."""

import subprocess

import pytest

LIBRARY = r"""
#include <cstdio>
#include <streambuf>
#include <string>
struct Logger : std::streambuf {
  std::string text;
  int overflow(int letter) override { return text += letter, letter; }
  int sync() override { return std::fputs(text.c_str(), stdout), text.clear(), 0; }
};
std::streambuf* MakeLogger() { return new Logger; }
void Store(int& word, int value) { word = value; }
"""
SOURCE = r"""
#include <tine/tine.h>
#include <iostream>
std::streambuf* MakeLogger();
void Store(int& word, int value);
int word;
int main(int, char** argv) {
  if (*argv[1] == 's') return tine::parallel_for(2, [](size_t i) { Store(word, i == 0 ? 1 : 256); }), 0;
  std::cout.rdbuf(MakeLogger());
  tine::fork([] { std::cout << "text"; }, {.keep = tine::only()}).join();
}"""


@pytest.fixture
def program(compile_program, tmp_path):
    subprocess.run(["g++", "-O2", "-xc++", "-c", "-", "-o", tmp_path / "library.o"], input=LIBRARY, text=True, check=True)
    return compile_program(SOURCE, str(tmp_path / "library.o"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W7: such stores have no marks")
def test_two_stores_to_one_word_conflict(tine, program):
    assert tine.run(program, "--", "store").code == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K27: nothing says that the buffer has text")
def test_a_stream_buffer_keeps_a_childs_text(tine, program):
    assert tine.run(program, "--", "log").stdout == "text"
