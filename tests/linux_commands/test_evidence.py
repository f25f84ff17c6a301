"""A command passes only if each simulator that began has shown its own success, whatever a script did with its text."""

import random
import subprocess

import pytest

from harness.kernel import CONDA, conda_image, tools_image
from harness.listed import SUBJECT, by_name, write_list

needs_cocotb = pytest.mark.skipif(not (CONDA / "bin/cocotb-config").exists(),
                                  reason="`make test-packages` needs micromamba to install cocotb")


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


def reasons(tine, folder, tests, *program, **top):
    """None for each test that passed."""
    image = {} if all(set(keys) == {"args"} for keys in tests.values()) else {"image": str(tools_image())}
    ran = tine.run("--tests", write_list(folder, tests, **{"timeout": 100} | image | top), *program)
    assert ran.result, ran
    return {name: test["reason"] for name, test in by_name(tine, ran.result["run"]).items()}


def check(tine, folder, cases, *program, **top):
    """Each case has a test's keys, and words of its reason, or None if it must pass."""
    said = reasons(tine, folder, {name: keys for name, (keys, _) in cases.items()}, *program, **top)
    words = {name: cases[name.rstrip("0123456789").removesuffix("-")][1] for name in said}
    assert {name: reason for name, reason in said.items() if (words[name] not in (reason or "") if words[name] else reason)} == {}


def compile_for_icarus(folder, name, statements, source="tb.v"):
    (folder / source).write_text(f"module tb; integer s = 0; initial begin {statements} end endmodule\n")
    subprocess.run(["iverilog", "-g2012", "-o", name, source], cwd=folder, check=True)


ENDINGS = {"finish": ("#1 $finish;", True), "unreached stop": ("if (s) $stop; #1 $finish;", True), "dry": ("#1;", True),
           "warning": ('$warning("slow"); $info("so");', True), "stop": ("$stop; #1 $finish;", False),
           "silent stop": ("$stop(0);", False), "error": ('$error("two\\nlines");', False), "fatal": ("$fatal;", False),
           "status": ("$finish_and_return(3);", False), "no memory": ('begin reg [7:0] m[2]; $readmemh("gone", m); end', False)}
WAYS = ["vvp {}", "vvp -n {}", "vvp -N {} | cat", "vvp -l log -n {} | tee copy", "vvp -n {}; true", "./{}",
        """python3 -c 'import subprocess; subprocess.run(["vvp", "-n", "{}"])'"""]


@pytest.mark.parametrize("seed", range(2))
def test_icarus_passes_just_when_its_bench_ended_well(tine, folder, seed):
    draw = random.Random(seed)
    tests, passes = {}, {}
    for number, (ending, (statements, is_sound)) in enumerate(ENDINGS.items()):
        compile_for_icarus(folder, f"sim{number}", statements, draw.choice(["tb", "tb.v", "my bench"]))
        for index, way in enumerate(draw.sample(WAYS, 4)):
            tests[f"{ending} {index}"], passes[f"{ending} {index}"] = {"command": way.format(f"sim{number}")}, is_sound
    said = reasons(tine, folder, tests)
    assert {name: (tests[name], reason) for name, reason in said.items() if (reason is None) != passes[name]} == {}


def test_a_list_may_say_that_a_stop_or_a_failure_is_meant(tine, folder):
    compile_for_icarus(folder, "stops", '$display("DONE"); $stop;')
    compile_for_icarus(folder, "fails", "$finish_and_return(3);")
    check(tine, folder, {
        "pass": ({"command": "vvp -n stops", "pass": "DONE"}, None),
        "goes on": ({"command": "vvp stops", "pass": "DONE"}, "VVP Stop"),
        "named": ({"command": "vvp -n stops"}, "$stop"),
        "to a file": ({"command": "! vvp fails >log"}, None),
        "hidden": ({"command": "vvp fails | cat"}, "vvp exited with status 3"),
        "excused": ({"command": "vvp fails | cat", "excuse": "status 3"}, None),
        "version": ({"command": "vvp -V", "args": []}, None)})


def test_icarus_does_not_pass_without_a_module_or_after_a_crash(tine, folder):
    compile_for_icarus(folder, "sim", '$display("DONE");')
    (folder / "crash.c").write_text("static void f(void) { *(volatile int*)0 = 1; }\nvoid (*vlog_startup_routines[])(void) = {f, 0};\n")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "crash.vpi", "crash.c"], cwd=folder, check=True)
    (folder / "bad.vpi").write_text("no library")
    check(tine, folder, {
        "missing": ({"command": "vvp -m gone sim", "pass": "DONE"}, "gone.vpi"),
        "no file": ({"command": "vvp -m ./gone sim", "pass": "DONE"}, "module file"),
        "bad": ({"command": "vvp -M . -m bad sim", "pass": "DONE"}, "failed to open"),
        "crash": ({"command": "vvp -M . -m crash sim >log 2>&1 || true"}, "vvp was killed by SIGSEGV")})


def test_ghdls_status_counts_behind_a_pipe(tine, folder):
    (folder / "tb.vhd").write_text("entity tb is generic (n : integer); end; architecture a of tb is begin process "
                                   "variable v : natural; begin v := n; std.env.finish(n); end process; end;")
    subprocess.run(["ghdl", "-a", "--std=08", "tb.vhd"], cwd=folder, check=True)
    run = "ghdl -r --std=08 tb -gn={} 2>&1 | cat"
    check(tine, folder, {"sound": ({"command": run.format(0)}, None), "status": ({"command": run.format(2)}, "status 2"),
                         "bounds": ({"command": run.format(-1)}, "status 1")})


COCOTB = """import os, cocotb
@cocotb.test(name="idle line", skip=os.getenv("WAY") == "skip", expect_fail=os.getenv("WAY") == "expect")
async def idle(dut):
    if os.getenv("WAY") == "exit":
        os._exit(0)
    assert os.getenv("WAY") not in ("fail", "expect"), "1 < 2 & so"
"""
RUNNER = """import os, sys
from cocotb_tools.runner import get_runner
runner = get_runner("icarus")
runner.build(sources=["top.v"], hdl_toplevel="top", build_dir=os.getenv("BUILD", "sim_build"))
for way in sys.argv[1:]:
    runner.test(hdl_toplevel="top", test_module="checks", extra_env={"WAY": way})
"""


@needs_cocotb
def test_cocotb_passes_only_by_its_results(tine, folder):
    (folder / "top.v").write_text("module top(input a); endmodule\n")
    (folder / "checks.py").write_text(COCOTB)
    (folder / "run.py").write_text(RUNNER)
    failure = "checks.idle line failed"
    cases = {
        "sound": ({"command": "python3 run.py sound expect"}, None),
        "quiet": ({"command": "python3 run.py fail"}, failure + ": AssertionError: 1 < 2 & so"),
        "overwritten": ({"command": "python3 run.py fail sound"}, failure),
        "elsewhere": ({"command": "BUILD=/tmp/b python3 run.py fail >/dev/null; rm -r /tmp/b", "outputs": []}, failure),
        "excused": ({"command": "python3 run.py fail", "excuse": "idle line failed"}, None),
        "filtered": ({"command": "COCOTB_TEST_FILTER=other python3 run.py sound"}, "cocotb ran no test"),
        "skipped": ({"command": "python3 run.py skip"}, "cocotb ran no test"),
        "silent": ({"command": "python3 run.py sound exit"}, "without writing results.xml"),
        "own seeds": ({"command": "python3 run.py sound", "seeds": 2}, None),
        "one seed": ({"command": "COCOTB_RANDOM_SEED=5 python3 run.py sound", "seeds": 2}, "seed did not reach")}
    check(tine, folder, cases, image=[str(tools_image()), str(conda_image())],
          env={"PATH": f"{CONDA}/bin:/usr/bin", "COCOTB_LOG_LEVEL": "ERROR"})


# What each library prints as it begins, at an error, for a success and for a failure.
LIBRARIES = {
    "OSVVM": ("%% Log    ALWAYS    begun at 0 ns", "%% Alert  ERROR     sum is 3 at 10 ns",
              "%% DONE   PASSED   sums  Passed: 1  at 10 ns", "%% DONE   FAILED   sums  Total Error(s) = 1  at 10 ns"),
    "OSVVM with its time first": ("%%    0 ns    Log    INFO      begun", "%%   10.5 ns    Alert  FAILURE   sum is 3",
                                  "%%   20 ns    DONE   PASSED   sums", "%%   20 ns    DONE   TIMEOUT   sums"),
    "UVVM": ("UVVM: ID_LOG_HDR     0.0 ns  TB seq.     begun", "UVVM: ***  ERROR #1  ***\nUVVM:   10 ns   TB seq.\nUVVM:   sum is 3",
             "UVVM:      >> Simulation SUCCESS: No mismatch", "UVVM:      >> Simulation FAILED: Mismatch"),
    "SVUnit": ("INFO:  [0][adder_ut]: sums::RUNNING", "ERROR: [0][adder_ut]: fail_unless: sum is 3 (at adder_unit_test.sv:9)",
               "INFO:  [0][testrunner]: PASSED (1 of 1 suites passing) [SVUnit v3.38]",
               "INFO:  [0][testrunner]: FAILED (0 of 1 suites passing) [SVUnit v3.38]")}


@pytest.mark.parametrize("part", ["bench", "command", "before", "after"])
def test_a_library_that_began_must_report_its_success(tine, folder, compile_program, part):
    cases = {}
    for library, (begins, error, success, failure) in LIBRARIES.items():
        for name, lines, words in [("sound", [begins, success], None), ("expected", [begins, error, success], None),
                                   ("failed", [begins, error, failure], "sum is 3"), ("stopped", [begins, error], "sum is 3"),
                                   ("counted", [failure], failure.split()[-1]), ("silent", [begins], "ended without"),
                                   ("then sound", [error, failure, begins, success], "sum is 3")]:
            cases[f"{library} {name}"] = "\n".join(lines), words
    cases["SVUnit filtered"] = "INFO:  [0][__ts]: Registering Unit Test Case adder_ut\n" + LIBRARIES["SVUnit"][2], "a test that ran"
    cases["UVM silent"] = "UVM_INFO @ 0: reporter [RNTST] Running test sums...", "ended without"
    cases["UVM sound"] = cases["UVM silent"][0] + "\n--- UVM Report Summary ---\nUVM_ERROR :    0", None
    keys = {"bench": lambda text: {"args": [f"say={text}"]}}.get(part, lambda text: {part: ["sh", "-c", 'echo "$0"', text]})
    program = [] if part == "command" else [compile_program(SUBJECT)]
    check(tine, folder, {name: (keys(text), words) for name, (text, words) in cases.items()}, *program)


def test_pass_stands_for_a_report_that_a_bench_never_asks_for(tine, folder):
    begins, error, _, _ = LIBRARIES["OSVVM"]
    check(tine, folder, {"sound": ({"command": f"echo '{begins}'; echo DONE"}, None),
                         "failed": ({"command": f"echo '{error}'; echo DONE"}, "sum is 3")}, **{"pass": "^DONE"})


def test_a_stop_that_verilator_ignores_is_an_error_of_a_command(tine, folder):
    stop = "echo '-Info: rtl/tb.sv:{}: Verilog $stop, ignored due to +verilator+error+limit'"
    error = "echo '[1] %Error: tb.sv:2: Assertion failed in tb: on purpose'; echo 'and more'; " + stop.format(2)
    check(tine, folder, {"alone": ({"command": stop.format(2)}, "tb.sv:2: Verilog $stop"),
                         "of an excused error": ({"command": error}, None),
                         "after that": ({"command": f"{error}; {stop.format(3)}"}, "tb.sv:3: Verilog $stop")}, excuse="on purpose")


def test_pass_is_not_met_by_what_before_wrote(tine, folder, compile_program):
    writes = {"before": "echo TEST PASSED >model.log"}
    check(tine, folder, {
        "silent": (writes, "no line matches pass"),
        "silent with after": (writes | {"after": "true"}, "no line matches pass"),
        "added to": (writes | {"after": "echo more >>model.log"}, "no line matches pass"),
        "own line": (writes | {"args": ["say=TEST PASSED"]}, None),
        "line of after": (writes | {"after": "echo TEST PASSED >>model.log"}, None),
        "written again": (writes | {"after": "echo TEST PASSED >model.log"}, None),
    }, compile_program(SUBJECT), logs=["*.log"], **{"pass": "TEST PASSED"})


def test_a_drivers_entropy_is_no_seed(tine, folder):
    compile_for_icarus(folder, "sim", 'if ($value$plusargs("s=%d", s)); $display($random(s));')
    (folder / "driver.c").write_text("#include <stdlib.h>\n#include <sys/random.h>\n"
                                     'int main() { char key[16]; getrandom(key, 16, 0); return system("env true"); }')
    subprocess.run(["cc", "-o", "driver", "driver.c"], cwd=folder, check=True)
    lost = "seed did not reach"
    check(tine, folder, {
        "python": ({"command": "python3 -c 'import multiprocessing, random, os; os.system(\"vvp sim\")'"}, lost),
        "perl": ({"command": "perl -e 'system(\"vvp\", \"sim\")'"}, lost),
        "model in python": ({"command": "python3 -c 'import random; print(1)'"}, lost),
        "compiled driver": ({"command": "./driver"}, lost),
        "temporary name": ({"command": "head -c 8 /dev/urandom >name; vvp sim"}, lost),
        "own draw": ({"command": "head -c 8 /dev/urandom | md5sum"}, None),
        "named": ({"command": "perl -e 'system(\"vvp\", \"sim\", \"+s={seed}\")'"}, None),
        "name of its log": ({"command": "vvp sim 2>{seed}.err | tee run_{seed}.log"}, lost)}, seeds=2)


@pytest.mark.parametrize("seed", range(2))
def test_a_seed_in_a_plusarg_reaches_icarus_just_when_its_stimuli_differ(tine, folder, seed):
    draw = random.Random(seed)
    names = ["seed=", "SEED=", "seed", "verilator+seed+", "s="]
    commands = {}
    for number in range(8):
        asked = draw.sample(names[:2] + names[3:], draw.randrange(3))
        reads = "".join(f'if ($value$plusargs("{name}%d", s));' for name in asked)
        compile_for_icarus(folder, f"sim{number}", reads + "$display($random(s));")
        commands[f"t{number}"] = f"vvp sim{number} +cycles=3 " + " ".join(f"+{name}{{seed}}" for name in draw.sample(names, 2))
    said = reasons(tine, folder, {name: {"command": command} for name, command in commands.items()}, seeds=[11, 12])
    for name, command in commands.items():
        texts = {subprocess.check_output(command.replace("{seed}", each), shell=True, cwd=folder) for each in ("11", "12")}
        assert said[f"{name}-11"] is None if len(texts) == 2 else "never asks for" in said[f"{name}-11"], command


def test_a_scripts_plusargs_must_reach_icarus(tine, folder):
    compile_for_icarus(folder, "sim", "#1;")
    (folder / "forgets.sh").write_text("vvp sim +default\n")
    (folder / "passes.sh").write_text('vvp sim; vvp sim "$@"\n')
    check(tine, folder, {"forgets": ({"command": "sh forgets.sh", "args": ["+burst"]}, "plusargs, such as +burst"),
                         "passes": ({"command": "sh passes.sh", "args": ["+burst"]}, None),
                         "macro": ({"command": "sh forgets.sh", "args": ["+define+FAST"]}, None)})


def test_a_checker_that_is_left_behind_has_its_say(tine, folder):
    work = "python3 -c 'import sys; sys.stdin.read(); sum(range(20_000_000)); print(\"{}\")'"
    error = "UVM_ERROR check.py(6) @ 0: model [CMP] differs"
    bash = {"works": (f"echo 7 | tee >({work.format(error)})", "differs"), "sound": (f"echo 7 | tee >({work.format('fine')})", None),
            "sleeps": (f"exec > >(cat; sleep 30; echo '{error}'); echo 7", "differs"),
            "beside a watchdog": (f"(sleep 1000; echo '{error}') >&2 & echo 7 > >(cat; sleep 2)", None),
            "waits for ever": ("mkfifo f; echo 7 > >(cat; cat f)", None),
            "still works": ("python3 -c 'while True: pass' &", "python3 was still at work"),
            "has no text": ("python3 -c 'while True: pass' >/dev/null 2>&1 &", None)}
    check(tine, folder, {name: ({"command": ["bash", "-c", script]}, words) for name, (script, words) in bash.items()})


@pytest.mark.xfail(strict=True, reason="W3108: a process that sleeps in the background is taken for a watchdog")
def test_a_check_that_sleeps_in_the_background_has_its_say(tine, folder):
    check(tine, folder, {"late": ({"command": "(sleep 2; echo '%Error: late') &"}, "late")})


@pytest.mark.xfail(strict=True, reason="W3107: Icarus 11 ends in the same way with $finish as with nothing left to do")
def test_a_bench_that_runs_dry_before_its_finish_does_not_pass(tine, folder):
    compile_for_icarus(folder, "sim", "wait (s == 1); $finish;")
    assert reasons(tine, folder, {"hangs": {"command": "vvp sim"}})["hangs"]


@pytest.mark.xfail(strict=True, reason="W3109: nothing sees what a command does with a seed that it was given")
def test_a_seed_that_icarus_ignores_is_no_seed(tine, folder):
    compile_for_icarus(folder, "sim", 'if ($value$plusargs("seed=%d", s)); $display($random(s));')
    assert all(reasons(tine, folder, {"unread": {"command": "vvp sim", "env": {"SEED": "{seed}"}, "seeds": 2}}).values())
