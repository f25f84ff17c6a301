"""Every atomic change is a store, but for adding to an integer or subtracting from one (W7)."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <string>
int word;
float real;
int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "and" || how == "nand") word = -1;
  tine::parallel_for(2, [&](size_t i) {
    const int value = i == 0 ? 1 : 256;
    if (how == "add") __atomic_fetch_add(&word, value, 0);
    if (how == "subtract") __atomic_fetch_sub(&word, -value, 0);
    if (how == "add zero") __atomic_fetch_add(&word, 0, 0);
    if (how == "lock add") asm volatile("lock; addl %1, %0" : "+m"(word) : "r"(value));
    if (how == "max") __atomic_fetch_max(&word, value, 0);
    if (how == "min") __atomic_fetch_min(&word, value, 0);
    if (how == "or") __atomic_fetch_or(&word, value, 0);
    if (how == "xor") __atomic_fetch_xor(&word, value, 0);
    if (how == "and") __atomic_fetch_and(&word, ~value, 0);
    if (how == "nand") __atomic_fetch_nand(&word, i == 0 ? 0 : 256, 0);
    if (how == "float") __atomic_fetch_add(&real, i == 0 ? 2.0f : 0x1p-149f, 0);
    if (how == "lock or") asm volatile("lock; orl %1, %0" : "+m"(word) : "r"(value));
    if (int old = 0; how == "lock cmpxchg") asm volatile("lock cmpxchgl %2, %0" : "+m"(word), "+a"(old) : "r"(value));
  });
  std::printf("%d", word);
}"""


@pytest.mark.parametrize("how", ["max", "min", "or", "xor", "and", "nand", "float", "lock or", "lock cmpxchg"])
def test_siblings_that_change_one_word_conflict(tine, compile_program, how):
    assert tine.run("--no-backtrace", compile_program(SOURCE), "--", how).code == 3


@pytest.mark.parametrize("how,total", [("add", "257"), ("subtract", "257"), ("lock add", "257"), ("add zero", "0")])
def test_sums_that_change_different_bytes_are_exact(tine, compile_program, how, total):
    outcome = tine.run(compile_program(SOURCE), "--", how)
    assert (outcome.code, outcome.stdout) == (0, total), outcome
