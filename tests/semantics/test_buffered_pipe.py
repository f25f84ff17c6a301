"""What a joined child took from a pipe is not read again by its parent."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main(int, char** argv) {
  int ends[2];
  pipe(ends), write(ends[1], "1234", 4), close(ends[1]);
  FILE* queue = fdopen(ends[0], "r");
  if (*argv[1] == 'c') std::setvbuf(queue, nullptr, _IONBF, 0);
  const auto next = [=] { const int item = std::fgetc(queue); return item != EOF && std::putchar(item); };
  next(), tine::fork(next).join();
  while (next()) {}
}"""


@pytest.mark.parametrize("how", ["control", "buffered"])
def test_no_item_comes_twice(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how)
    assert outcome.stdout == "1234" if outcome.code == 0 else "no position" in outcome.stderr, outcome
