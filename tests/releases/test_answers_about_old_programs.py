"""What an earlier release's program cannot show is named, with exit code 2 (A25, W200)."""

import struct
import subprocess

from harness.build import BUILD
from harness.looking import SavedTest
from harness.verilated import verilate_text

MAGIC = b"tineprog"


def as_if_of_rules(rules, program, folder):
    """A copy whose descriptor names those rules. It serves only if the program does nothing that has changed since."""
    contents = bytearray(program.read_bytes())
    struct.pack_into("<Q", contents, contents.index(MAGIC) + len(MAGIC), rules)
    (folder / "old").write_bytes(contents)
    subprocess.run([BUILD / "src/tools/replay/forge", "--stamp", folder / "old"], check=True)
    return folder / "old"


def test_diff_never_calls_two_executions_of_an_old_program_the_same(tine, tmp_path):
    rtl = "module tb; int n; initial begin #1 n = 1; #1 $display(n); $finish; end endmodule\n"
    program = verilate_text({"tb.sv": rtl}, "--public-flat-rw")
    for each, code in (program, 0), (as_if_of_rules(13, program, tmp_path), 2):
        one, other = (SavedTest(tine, each, argument) for argument in ("+one", "+other"))
        outcome = one("diff", other.run)
        assert outcome.code == code and ("link it again" in outcome.stderr) == (code == 2), outcome


def test_a_stream_of_the_first_releases_rules_is_not_vouched_for(tine, compile_program, tmp_path):
    source = """#include <tine/tine.h>\n#include <sstream>
        struct { std::ostringstream text; } logger;
        int count;
        int main() { tine::fork([] { logger.text.precision(3), count = 1; }).join(); return count - 1; }"""
    run = tine.run(as_if_of_rules(10, compile_program(source), tmp_path)).result["run"]
    for command in ("peek", run, "--step", 1), ("blame", run):
        assert [tine(*command, place).code for place in ("count", "logger")] == [0, 2]
        assert "changes to a C++ stream" in tine(*command, "logger").stderr
