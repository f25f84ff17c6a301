"""Code that another compiler built loses no text at a join, but its stores are judged by net change."""

import subprocess

import pytest

from harness.open_bugs import BrokenPromise, promise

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
  if (*argv[1] == 's') return tine::parallel_for(2, [](size_t i) { Store(word, i == 0 ? 1 : 256); }), !(std::cout << word);
  std::cout.rdbuf(MakeLogger());
  std::cout << "before ";
  tine::parallel_for(2, [](size_t) { std::cout << "text "; }, {.keep = tine::only()});
}"""


@pytest.fixture
def program(compile_program, tmp_path):
    subprocess.run(["g++", "-O2", "-xc++", "-c", "-", "-o", tmp_path / "library.o"], input=LIBRARY, text=True, check=True)
    return compile_program(SOURCE, str(tmp_path / "library.o"))


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="W7: a prebuilt store counts only for the bytes that it changes")
def test_two_stores_to_one_word_conflict(tine, program):
    outcome = tine.run(program, "--", "store")
    promise((outcome.code, outcome.stdout) != (0, "257"), outcome)
    assert outcome.code == 3, outcome


def test_a_stream_buffer_keeps_each_tasks_text_once(tine, program):
    assert tine.run(program, "--", "log").stdout == "before text text "
