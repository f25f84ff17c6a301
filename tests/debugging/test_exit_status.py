"""gdb never says that a task which failed has exited normally (A28)."""

from harness.debugger import gdb


def test_a_status_whose_low_byte_is_0_is_shown_as_1(tine, compile_program):
    run = tine.run("--no-backtrace", compile_program("int main() { return 256; }", "-g")).result["run"]
    assert "exited with code 01" in gdb(tine, run, "0", "continue")
