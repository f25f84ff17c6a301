"""Whatever a user can see of a model, or do to it, goes as in the ordinary build."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from skipping_builds import VERILATORS, Model, call, library

from harness.build import COMPILER, shared_folder
from harness.debugger import gdb
from harness.listed import write_list
from harness.looking import SavedTest

HERE = Path(__file__).parent
SIGNALS = ["tb.count", "tb.total", "tb.seen", "tb.a.earlier", "tb.b.earlier"]


@pytest.fixture(params=VERILATORS)
def both(request):
    """The program with skipping and without. Its audit comes too late to hide anything."""
    design, bench = (HERE / "watched.sv").read_text(), HERE / "watched.cpp"
    with shared_folder("watched", request.param, design, bench.read_text()) as folder:
        if not (folder / "ordinary").exists():
            model = Model(request.param, folder, design, "--trace")
            model.compile(bench, "bench.o")
            for name, flag in (("skipping", "-ftine-skip"), ("ordinary", "-fno-tine-skip")):
                model.link(name, model.compile("model.cpp", f"{name}.o", "-Os", flag, "-ftine-skip-audit=1000000000"), "bench.o")
    assert b".chunk." in (folder / "skipping").read_bytes() and b".chunk." not in (folder / "ordinary").read_bytes()
    return folder / "skipping", folder / "ordinary"


@pytest.mark.parametrize("plusarg", ["+wave", "+forks", "+throws", "+fails"])
def test_text_and_waveforms(tine, both, plusarg):
    skipping, ordinary = (tine.run(program, "--", plusarg) for program in both)
    assert (skipping.code, skipping.stdout, skipping.files) == (ordinary.code, ordinary.stdout, ordinary.files), skipping
    assert {"+wave": "own.vcd" in skipping.files, "+fails": skipping.code != 0, "+throws": "caught" in skipping.stdout,
            "+forks": skipping.code == 0}[plusarg], skipping


def test_tests_after_a_shared_boot(tine, both):
    tests = write_list(tine.new_folder(), {"usual": [], "faster": ["+faster"]}, branch_at=1000)
    skipping, ordinary = ({name: text for name, text in tine.run("--tests", tests, program).files.items() if name.endswith("stdout.log")}
                          for program in both)
    assert skipping == ordinary and skipping["usual/stdout.log"] != skipping["faster/stdout.log"]


def test_peek_blame_and_wave(tine, both):
    def seen(program):
        test = SavedTest(tine, program, "+fails")
        return ([test.peek(time, name) for time in (1500, None) for name in SIGNALS], test.blame(2500, "tb.b.earlier"),
                test.wave("--from", 1000, "--to", 1600))

    skipping, ordinary = map(seen, both)
    assert skipping == ordinary and "nba" in skipping[1]["source"]


def test_a_change_by_gdb_wakes_logic(tine, both):
    def total(program, *commands):
        run = tine.run(program).result["run"]
        text = gdb(tine, run, "0", "break Halfway", "continue", *commands, "continue")
        return next(line for line in text.splitlines() if line.startswith("total"))

    change = "set var top.rootp->tb__DOT__b__DOT__earlier = 77, top.rootp->tb__DOT__seen = 5, top.rootp->tb__DOT__count = 10"
    assert total(both[0], change) == total(both[1], change) != total(both[0])


def test_files_are_compiled_apart_and_can_be_cached(tine, tmp_path):
    (tmp_path / "tb.sv").write_text("""module tb(input clk); int n, rare, twice; assign twice = 2 * rare;
        always @(posedge clk) begin n <= n + 1; if (n % 100 == 0) rare <= n + twice; if (n == 999) $display("%0d", twice); end endmodule""")
    (tmp_path / "main.cpp").write_text(
        '#include "Vtb.h"\nint main() { Vtb top; for (int i = 0; i < 2002; ++i) top.clk = i % 2, top.eval(); }')
    call("verilator", "--cc", "--exe", "tb.sv", "main.cpp", "-CFLAGS", "-ftine-skip", cwd=tmp_path)
    in_cache = ["env", f"CCACHE_DIR={tmp_path}/cache"]
    for _ in range(2):
        call(*in_cache, "make", "-Bj3", "-f", "Vtb.mk", f"CXX={COMPILER}", f"LINK={COMPILER}", "OBJCACHE=ccache", "VM_GLOBAL_FAST=",
             "VM_PARALLEL_BUILDS=1", f"USER_LDLIBS={library('verilator', COMPILER)}", cwd=tmp_path / "obj_dir")
        assert tine.run(tmp_path / "obj_dir/Vtb").stdout == f"{sum(100 * i * 2 ** (10 - i) for i in range(10))}\n"
    counts = dict(line.split() for line in call(*in_cache, "ccache", "--print-stats", cwd=tmp_path).stdout.splitlines())
    assert counts["direct_cache_hit"] == counts["cache_miss"] != "0" and b".chunk." in (tmp_path / "obj_dir/Vtb").read_bytes()


@pytest.mark.parametrize(("flags", "reason"), [
    (["-O1", "-DVM_COVERAGE=1"], "it has coverage"), (["-O0"], "it is not optimised"), (["-O1", "-g0"], "it has no debug information"),
    (["-O1", "-Ifuture"], "Verilator 6.002 is not known")])
def test_a_model_that_cannot_skip_gets_a_note(tmp_path, flags, reason):
    model = Model("verilator", tmp_path, "module tb(input clk, output logic [7:0] n); always @(posedge clk) n <= n + 1; endmodule")
    (tmp_path / "future").mkdir()
    (tmp_path / "future/verilated_config.h").write_text("#define VERILATOR_VERSION_INTEGER 6002000\n")
    done = call(COMPILER, "-ftine-skip", *flags, *model.flags, "-S", "-emit-llvm", "model.cpp", "-o", "-", cwd=tmp_path)
    assert done.stderr == f"tine-c++: note: this model will not skip idle logic: {reason}\n"
    assert ".chunk." not in done.stdout


def test_the_audit_needs_a_number():
    done = subprocess.run([COMPILER, "-ftine-skip-audit=0", "-c", os.devnull], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (2, "tine-c++: -ftine-skip-audit=0 needs a number from 1 up\n")


def test_logic_that_uses_no_signal_compiles(tmp_path):
    model = Model("verilator", tmp_path, 'module tb(input clk); always @(posedge clk) $c("extern int n; n = 1;"); endmodule')
    assert b".chunk." in model.compile("model.cpp", "model.o", "-O1", "-ftine-skip").read_bytes()


WIDE_FUNCTION = """module tb(input clk); int n; logic [176:0] key = 1, mixed; logic [31:0] after = 7;
    function automatic logic [176:0] step(logic [176:0] in); logic [176:0] out;
        if (in[0]) out[176:150] = in[26:0]; out[149:0] = in[150:1] ^ {5{in[176:147]}}; return out; endfunction
    always_comb begin mixed = key; for (int i = 0; i < 100; i++) mixed = step(mixed) + 177'(i); end
    always @(posedge clk) begin n <= n + 1; if (n % 100 == 0) key <= mixed; if (n % 250 == 0) $display("%h", mixed); end endmodule"""


def functions_of(model, *flags):
    """The optimised text of each, by its first line."""
    text = call(COMPILER, *flags, *model.flags, "-S", "-emit-llvm", "model.cpp", "-o", "-", cwd=model.folder).stdout
    return dict(re.findall(r"^(define [^\n]*)\n(.*?)^}", text, re.MULTILINE | re.DOTALL))


@pytest.mark.parametrize("verilator", VERILATORS[1:])
def test_clearing_a_wide_variable_keeps_no_logic_awake(tine, tmp_path, verilator):
    model = Model(verilator, tmp_path, WIDE_FUNCTION)
    hot = [body for head, body in functions_of(model, "-O1").items() if "___nba_" in head or "___eval_body" in head]
    assert any("VL_ZERO_RESET_W" in body for body in hot)
    chunks = [body for head, body in functions_of(model, "-O1", "-ftine-skip").items() if ".chunk." in head]
    assert chunks and not any("VL_ZERO_RESET_W" in body for body in chunks)
    (tmp_path / "main.cpp").write_text(
        '#include "Vtb.h"\nint main() { Vtb top; for (int i = 0; i < 4000; ++i) top.clk = i % 2, top.eval(); }')
    bench = model.compile("main.cpp", "main.o")
    skipping, ordinary = (
        tine.run(model.link(name, model.compile("model.cpp", f"{name}.o", "-O1", flag, "-ftine-skip-audit=1"), bench)).stdout
        for name, flag in (("skipping", "-ftine-skip"), ("ordinary", "-fno-tine-skip"))
    )
    assert skipping == ordinary and len(set(skipping.splitlines())) == 8


@pytest.mark.parametrize("flag", ["-ftine-skip", "-fno-tine-skip"])
@pytest.mark.parametrize("verilator", VERILATORS)
def test_signals_may_be_loaded_ahead_of_a_branch(tmp_path, verilator, flag):
    model = Model(verilator, tmp_path, "module tb(input clk, pick, input [7:0] a, b, output logic [7:0] n);"
                  " always @(posedge clk) n <= pick ? a + n : b; endmodule")
    heads = [head for head in functions_of(model, "-O1", flag) if re.search("___(eval_(body__)?nba|nba_sequent)", head)]
    assert heads and all("dereferenceable" in head for head in heads)
