"""Tasks that write no byte twice do not conflict."""

import pytest

APPENDS_AFTER_THE_JOIN = r"""
#include <tine/tine.h>
#include <fstream>
int main() {
  tine::fork([] { std::ofstream("test.log") << "ran\n"; }).join();
  std::ofstream("test.log", std::ios::app) << "passed\n";
}
"""


@pytest.mark.xfail(reason="B101: only a write to an inherited file is taken for an append", strict=True, raises=AssertionError)
def test_a_parent_appends_to_the_file_of_a_joined_child(tine, compile_program):
    outcome = tine.run(compile_program(APPENDS_AFTER_THE_JOIN))
    assert (outcome.code, outcome.files) == (0, {"test.log": b"ran\npassed\n"}), outcome
