"""What times() returns is elapsed time."""

import pytest

SOURCE = """
#include <sys/times.h>
#include <cstdio>
#include <cstdlib>
#include <ctime>
int main(int, char** argv) {
  const auto hundredths = [&]() -> long {
    tms used;
    timespec now;
    return *argv[1] == 't' ? times(&used) : (clock_gettime(CLOCK_MONOTONIC, &now), now.tv_sec * 100 + now.tv_nsec / 10000000);
  };
  const long start = hundredths();
  std::system("sleep 1");
  std::printf("%ld", hundredths() - start);
}"""


@pytest.mark.parametrize("clock", ["control", "times"])
def test_a_wait_is_elapsed_time(tine, compile_program, clock):
    assert int(tine.run(compile_program(SOURCE), "--", clock, env={"TINE_TOOLS": "sleep"}).stdout) >= 90
