"""Real flows print what they print natively, and give the same bytes on every run, in both of the kernel's engines and from checkpoints."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.kernel import CONDA, check_hops, conda_image, end_in, end_of_run, report_of_run, tools_image
from harness.listed import by_name, write_list

FLOWS = Path(__file__).parent / "flows"
needs_cocotb = pytest.mark.skipif(not (CONDA / "bin/cocotb-config").exists(),
                                  reason="`make test-packages` needs micromamba to install cocotb")


def comparable(text):
    """Without what differs between native runs: the lines that say so, and cocotb's columns of real time."""
    text = re.sub(r"^varies: .*\n", "", text, flags=re.MULTILINE)
    return re.sub(r" +[0-9.]+ +[0-9.]+ +\*\*$", "", text, flags=re.MULTILINE)


@pytest.mark.parametrize("flow, command, last_words", [
    ("vvp", "./run.sh +wave", "TEST PASSED"),
    ("ghdl", "./run.sh", "TEST PASSED"),
    ("script", "./run.sh", "TEST PASSED"),
    ("varies", "python3 varies.py", "TEST PASSED"),
    ("dlopen-model", "./bench && ./bench bare-spin", "TEST PASSED"),
    ("verilator-threads", "obj_dir/Vtb 100", "TEST PASSED"),
    pytest.param("cocotb", "make SIM=icarus", "PASS=1 FAIL=0", marks=needs_cocotb),
    pytest.param("cocotb", "make SIM=verilator", "PASS=1 FAIL=0", marks=needs_cocotb),
    ("mixes", "make -s -j2", "the answer is 42"),
    ("mixes", "bash shell.sh", "cat"),
    ("mixes", "perl children.pl", "alarm\n3"),
    ("mixes", "tclsh server.tcl", "SIGSEGV"),
    ("mixes", "python3 terminal.py", "HALT"),
    ("mixes", "python3 sockets.py", "19900 through the pipe"),
])
def test_a_flow_prints_what_it_does_natively_and_repeats(flow, command, last_words, tine, tmp_path):
    folder = tmp_path / flow
    images = [tools_image(), conda_image()] if flow == "cocotb" else [tools_image()]
    path = f"{CONDA}/bin:/usr/bin" if flow == "cocotb" else "/usr/bin"

    def run_natively(script):
        return subprocess.run(["sh", "-c", script], cwd=folder, env={"PATH": path, "LANG": "C"}, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, text=True, check=True).stdout

    shutil.copytree(FLOWS / flow, folder)
    if (folder / "build.sh").exists():
        run_natively("./build.sh")
    if "SIM=verilator" in command:  # Compiling Verilator's library takes long, so it is done once.
        run_natively(f"{command} BUILD_ARGS='OPT_FAST=-O0 OPT_GLOBAL=-O0 CXX=clang++-19 LINK=clang++-19' sim_build/Vtop")
    listed = write_list(folder, {"t": {}}, image=list(map(str, images)), command=command, env={"PATH": path}, cpus=2)

    first, second = (tine.run("--tests", listed, "--seed", 1) for _ in range(2))
    assert first.code == 0 and first.answer == second.answer, first
    words = "--cpus=2", "--hash-memory", "--", "sh", "-c", command
    report = report_of_run(images, folder, path, "--check-sweep", *words)
    assert end_of_run(images, folder, path, "--translate-only", *words) == end_in(report)
    check_hops(report, images, folder, path, *words)
    text = comparable(first.files["t/stdout.log"].decode())
    assert last_words in text and text == comparable(run_natively(command))


def test_seeds_meet_different_interleavings(tine, tmp_path):
    folder = shutil.copytree(FLOWS / "dlopen-model", tmp_path / "bench")
    subprocess.run(["./build.sh"], cwd=folder, check=True)
    ran = tine.run("--tests", write_list(folder, {"t": {"seeds": 6}}, image=str(tools_image()), command=["./bench"]))
    assert ran.code == 0 and len({ran.files[f"t-{seed}/stdout.log"].split()[2] for seed in range(1, 7)}) > 3, ran


FAILING = {
    "icarus": ({"tb.v": 'module tb; int s; initial if ($value$plusargs("s=%d", s)) $error("sum is %0d", s); endmodule'},
               "iverilog -g2012 tb.v && vvp a.out +s={seed}", "ERROR: tb.v:1: sum is"),
    "ghdl": ({"tb.vhd": 'entity tb is generic (s : integer := 0); end; architecture a of tb is begin '
                        'assert false report "sum is " & integer\'image(s); end;'},
             "ghdl -a tb.vhd && ghdl -r tb -gs={seed}", "(assertion error): sum is"),
    "cocotb": ({"acc_bench.py": "import cocotb\n@cocotb.test()\nasync def sums(dut):\n    assert False\n"},
               "make SIM=icarus S={seed} || true", "acc_bench.sums"),
}
# cocotb's own runner exits with 0 whatever became of the tests.
RUNNER = """from cocotb_tools.runner import get_runner
runner = get_runner("icarus")
runner.build(sources=["acc.v"], hdl_toplevel="acc")
runner.test(hdl_toplevel="acc", test_module="acc_bench")
"""
FAILING |= {
    "ghdl in a loop": ({"tb.vhd": "entity tb is end; architecture a of tb is signal x : bit; begin x <= not x; end;"},
                       "ghdl -a tb.vhd && ghdl -r tb # {seed}", "simulation stopped @0ms by --stop-delta"),
    "cocotb with no summary": (FAILING["cocotb"][0] | {"run.py": RUNNER}, "COCOTB_LOG_LEVEL=WARNING python3 run.py",
                               "acc_bench.sums failed"),
    "cocotb with no module": ({"acc_bench.py": "import not_in_the_image", "run.py": RUNNER}, "python3 run.py",
                              "Passing event to upper layer failed"),
    "cocotb with no Python": ({"run.py": RUNNER}, "LIBPYTHON_LOC=/missing.so python3 run.py", "Unable to open lib /missing.so"),
    "cocotb with no design": ({"run.py": RUNNER.replace('test(hdl_toplevel="acc"', 'test(hdl_toplevel="other"')}, "python3 run.py",
                              "No root handle found"),
    "cocotb with a bad setting": ({"run.py": RUNNER}, "COCOTB_RANDOM_SEED=x python3 run.py", "Simulator shut down prematurely"),
    "cocotb with a bad test": ({"acc_bench.py": "import cocotb\n@cocotb.test()\nasync def sums(): pass", "run.py": RUNNER},
                               "COCOTB_LOG_LEVEL=WARNING python3 run.py", "Failed to initialize acc_bench.sums"),
    "ghdl with an assumption": ({"tb.vhd": "entity tb is end; architecture a of tb is signal c, x : bit; begin c <= '1' after 1 ns; "
                                           "default clock is c = '1'; assume always x = '1'; end;"},
                                "ghdl -a --std=08 tb.vhd && ghdl -r --std=08 tb # {seed}", "(psl assumption error)"),
}
# Icarus exits with 0 at each of these, before the bench has checked anything.
FAILING |= {f"icarus with {what}": ({"tb.v": f'module tb; reg a, b; initial begin {statement}; #1 $fatal; end endmodule'},
                                    "iverilog -g2012 tb.v && vvp a.out +s={seed}", words) for what, statement, words in [
    ("no folder for its dump", '$dumpfile("waves/tb.vcd"); $dumpvars', "VCD Error: tb.v:1: Unable to open"),
    ("a task that it lacks", "$monitor(a + b)", "SORRY: tb.v:1: currently only simple signals"),
    ("a bad argument", "$swrite(3)", "ERROR:tb.v:1: $swrite's first argument")]}


@pytest.mark.parametrize("simulator", [pytest.param(name, marks=[needs_cocotb] * ("cocotb" in name)) for name in FAILING])
def test_a_simulators_own_error_fails_each_seed_and_is_one_group(simulator, tine, tmp_path):
    files, command, words = FAILING[simulator]
    folder = shutil.copytree(FLOWS / "cocotb", tmp_path / "bench")
    for name, text in files.items():
        (folder / name).write_text(text)
    images, path = ([tools_image(), conda_image()], f"{CONDA}/bin:/usr/bin") if "cocotb" in simulator else ([tools_image()], "/usr/bin")
    ran = tine.run("--tests", write_list(folder, {"t": {"seeds": 2}}, image=list(map(str, images)), command=command, env={"PATH": path}))
    tests = by_name(tine, ran.result["run"]).values()
    assert all(test["verdict"] == "failed" and words in test["reason"] and "exit with" not in test["reason"] for test in tests), tests
    assert len(re.findall(r"^2 .*failed: .*" + re.escape(words), ran.stderr, re.MULTILINE)) == 1, ran.stderr


@needs_cocotb
def test_a_failure_that_cocotb_expects_passes(tine, tmp_path):
    folder = shutil.copytree(FLOWS / "cocotb", tmp_path / "bench")
    (folder / "run.py").write_text(RUNNER)
    (folder / "acc_bench.py").write_text("import cocotb\n@cocotb.test(expect_fail=True)\nasync def failed(dut):\n    assert False\n")
    images = [str(tools_image()), str(conda_image())]
    ran = tine.run("--tests", write_list(folder, {"t": {}}, image=images, command="python3 run.py", env={"PATH": f"{CONDA}/bin:/usr/bin"}))
    assert ran.code == 0 and b"failed as expected" in ran.files["t/stdout.log"], ran
