"""No run gets an answer whose input log a replay would refuse."""

from harness.build import compile_program

READER = """#include <tine/tine.h>
int main() {
  for (int reads = 0; reads < 33; ++reads) tine::fork([] { tine::io::read("data", 0, 64 << 20); }).join();
}"""


def test_a_run_is_aborted_before_its_input_log_is_too_large_to_be_read(tine, tmp_path):
    with open(tmp_path / "data", "wb") as data:
        data.truncate(64 << 20)
    outcome = tine.run("--memory", "16G", "--live", f"data={tmp_path / 'data'}", compile_program(READER))
    assert outcome.result["status"] == "aborted" and "the input log would pass 2 GiB" in outcome.result["reason"], outcome
