"""What a parent holds for one fork means nothing to the children of another."""

import pytest

SOURCE = """
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main(int, char** argv) {
  const int outside = dup(1), log = open("log", O_RDWR | O_CREAT, 0644);
  write(log, "head", 4), dup2(log, 1);
  auto first = tine::fork([] {});
  dup2(outside, 1);
  if (*argv[1] == 'c') first.join();
  const auto show = [=] {
    char text[5] = "";
    pread(log, text, 4, 0), std::fputs(text, stdout);
  };
  tine::fork([=] { tine::fork(show).join(); }).join();
  if (*argv[1] != 'c') first.join();
}"""


@pytest.mark.parametrize("order", ["control", "later"])
def test_a_grandchild_reads_an_inherited_file(tine, compile_program, order):
    assert tine.run(compile_program(SOURCE), "--", order).stdout == "head"
