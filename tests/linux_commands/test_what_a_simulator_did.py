"""A verdict follows from what a simulator and its checkers did, however the script spells that."""

import subprocess

import pytest

from harness.images import image_of
from harness.kernel import tools_image
from harness.listed import by_name, write_list


def verdict(tine, tmp_path, statements, command, files=(), waive=None, **keys):
    (folder := tmp_path / "bench").mkdir()
    (folder / "tb.v").write_text(f"module tb; integer s = 0; reg [7:0] m[0:3]; initial begin\n{statements}\nend endmodule\n")
    subprocess.run(["iverilog", "-g2012", "-o", "sim", "tb.v"], cwd=folder, check=True)
    for name, text in dict(files).items():
        (folder / name).write_text(text)
    waivers = [{"test": "t", "error": waive, "reason": "BUG-1"}] if waive else []
    images = [str(tools_image()), str(image_of("mv", "ln"))]
    ran = tine.run("--tests", write_list(folder, {"t": {"command": command, **keys}}, waivers, image=images, timeout=100))
    assert ran.result, ran
    test = next(iter(by_name(tine, ran.result["run"]).values()))
    assert "status 127" not in (test["reason"] or "")
    return test["verdict"]


def vhdl(statements):
    return {"tb.vhd": f"entity tb is end; architecture a of tb is begin process begin {statements} wait; end process; end;"}


GHDL = "ghdl -a --std=08 tb.vhd && ghdl -r --std=08 tb | tee log"
KNOWN = 'report "parity differs" severity error; wait for 1 ns; '
STOP = '$display("sum is 3, not 4"); $stop; #1 $finish;'


@pytest.mark.xfail(strict=True, reason="W3940: a known error is taken to tell of the status")
@pytest.mark.parametrize("key", ["waive", "excuse"])
def test_a_known_error_of_ghdl_hides_no_later_status(tine, tmp_path, key):
    assert verdict(tine, tmp_path, "", GHDL, vhdl(KNOWN + "std.env.stop(3);"), **{key: "parity"}) == "failed"


@pytest.mark.xfail(strict=True, reason="W3940: a known error is taken to tell of the status")
@pytest.mark.parametrize(("key", "command"), [("waive", "vvp -n sim"), ("excuse", "vvp -n sim | tee log")])
def test_a_known_error_of_readmemh_hides_no_later_stop(tine, tmp_path, key, command):
    assert verdict(tine, tmp_path, '$readmemh("patch.hex", m); #5 $stop;', command, **{key: "patch.hex"}) == "failed"


def test_a_status_of_ghdl_fails_behind_a_pipe(tine, tmp_path):
    assert verdict(tine, tmp_path, "", GHDL, vhdl("std.env.stop(3);"), excuse="parity") == "failed"


CHECKER = {"run": "vvp -n sim | tee >(python3 check.py)",
           "check.py": "import sys, time\ntime.sleep(0.1)\nif 'OK' not in sys.stdin.read():\n    print('BAD')\n"}


@pytest.mark.xfail(strict=True, reason="W3941: an empty pipe counts for nobody")
def test_a_checker_is_waited_for_though_the_bench_said_nothing(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", CHECKER, fail="BAD") == "failed"


def test_a_checker_of_one_line_is_waited_for(tine, tmp_path):
    assert verdict(tine, tmp_path, '$display("hello"); $finish;', "bash run", CHECKER, fail="BAD") == "failed"


@pytest.mark.xfail(strict=True, reason="W3942: only stdout's path at the exit is compared")
@pytest.mark.parametrize("command", ["vvp -n -l sim.log sim > console.txt; true", "vvp -n sim > tmp; mv tmp sim.log",
                                     "vvp -n sim > run1.txt; ln -s run1.txt sim.log"], ids=["-l", "mv", "ln"])
def test_a_stop_fails_if_its_text_is_in_one_of_logs(tine, tmp_path, command):
    assert verdict(tine, tmp_path, STOP, command, logs=["sim.log"]) == "failed"


def test_a_stop_fails_if_stdout_is_one_of_logs(tine, tmp_path):
    assert verdict(tine, tmp_path, STOP, "vvp -n sim > sim.log; true", logs=["sim.log"]) == "failed"


HANG = "forever #1 s = s + 1;"


@pytest.mark.xfail(strict=True, reason="W3943: vvp handles the signal, and exits with 0")
def test_a_hung_bench_that_timeout_ends_does_not_pass(tine, tmp_path):
    assert verdict(tine, tmp_path, HANG, "timeout 1 vvp sim | tee log") == "failed"


def test_a_hung_bench_under_n_does_not_pass(tine, tmp_path):
    assert verdict(tine, tmp_path, HANG, "timeout 1 vvp -n sim | tee log") == "failed"


DRAW = "$display($random(s)); $finish;"


@pytest.mark.xfail(strict=True, reason="W3944: only some spellings are discounted")
@pytest.mark.parametrize(("command", "args"), [("vvp -n \\\n  -l s_{seed}.log sim", []), (["vvp"], ["-n", "-l", "s_{seed}.log", "sim"]),
                                               ("vvp -n -l s_{seed}.log sim; cat s_{seed}.log", []),
                                               ("ghdl -a tb.vhd && ghdl -r tb --vcd=w_{seed}.vcd", [])], ids=["line", "args", "cat", "vcd"])
def test_a_seed_that_only_names_an_output_is_no_seed(tine, tmp_path, command, args):
    assert verdict(tine, tmp_path, DRAW, command, vhdl(""), seeds=3, args=args) == "failed"


def test_a_seed_that_names_a_log_on_one_line_is_no_seed(tine, tmp_path):
    assert verdict(tine, tmp_path, DRAW, "vvp -n -l s_{seed}.log sim", seeds=3) == "failed"


LOOP = "printf 'sim\\nsim\\n' | while read design; do\n  (sleep 600; echo TIMEOUT) &\n  vvp -n $design {}\ndone\n"


@pytest.mark.xfail(strict=True, reason="B3945: a pipe with bytes counts for every holder")
def test_a_watchdog_sleeps_on_after_a_loop_that_is_left_early(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", {"run": LOOP.format("&& break")}, fail="TIMEOUT") == "passed"


def test_a_watchdog_sleeps_on_after_a_whole_loop(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", {"run": LOOP.format("")}, fail="TIMEOUT") == "passed"
