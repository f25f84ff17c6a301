"""What is within a stated limit works, and what is past it is refused."""

import pytest

LEAKS_BY_SBRK = r"""
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  std::printf("%d", tine::fork([] {
    int mebibytes = 0;
    while (mebibytes < 64 && sbrk(1 << 20) != reinterpret_cast<void*>(-1)) ++mebibytes;
    return mebibytes;
  }, {.heap_bytes = 8 << 20}).join());
}
"""

WRITES_BELOW_FOLDERS = r"""
#include <filesystem>
#include <fstream>
int main(int, char** argv) {
  std::filesystem::create_directories(std::filesystem::path(argv[1]).parent_path());
  std::ofstream(argv[1]) << "dump";
}
"""


@pytest.mark.xfail(reason="B105: a raised break is not charged", strict=True, raises=AssertionError)
def test_heap_bytes_stops_a_child_that_leaks_by_sbrk(tine, compile_program):
    assert int(tine.check("run", compile_program(LEAKS_BY_SBRK))) <= 8


@pytest.mark.xfail(reason="B107: an output's name has 1,024 bytes at most, not the stated 4,096", strict=True, raises=AssertionError)
def test_an_output_may_have_a_name_of_over_a_thousand_bytes(tine, compile_program):
    name = "/".join(["unit" * 25] * 11)
    outcome = tine.run(compile_program(WRITES_BELOW_FOLDERS), "--", name)
    assert (outcome.code, outcome.files) == (0, {name: b"dump"}), outcome
