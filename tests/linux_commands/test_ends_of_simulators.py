"""A command's verdict follows from how its simulator really ended, whatever its script did around that."""

import subprocess

import pytest

from harness.kernel import tools_image
from harness.listed import by_name, write_list


def verdict(tine, tmp_path, statements, files=(), waive=(), **keys):
    folder = tmp_path / "bench"
    folder.mkdir()
    (folder / "tb.v").write_text(f"module tb; integer s = 0; initial begin\n{statements}\nend endmodule\n")
    subprocess.run(["iverilog", "-g2012", "-o", "sim", "tb.v"], cwd=folder, check=True)
    for name, text in dict(files).items():
        (folder / name).write_text(text)
    ran = tine.run("--tests", write_list(folder, {"t": keys}, waive, image=str(tools_image()), timeout=100))
    assert ran.result, ran
    return next(iter(by_name(tine, ran.result["run"]).values()))["verdict"]


WAIVE = [{"test": "t", "error": "parity differs", "reason": "BUG-1"}]
KNOWN = '$error("parity differs");\n'


@pytest.mark.parametrize(("command", "later", "keys"), [("vvp -n sim", "#5 $stop;", {"waive": WAIVE}),
                                                        ("vvp -n sim | tee log", "#5 $stop;", {"excuse": "parity differs"}),
                                                        ("vvp -n sim | tee log", "#5 $finish_and_return(3);", {"waive": WAIVE}),
                                                        ("vvp -n sim | tee log", "#5 $finish_and_return(3);", {"excuse": "parity"})])
def test_a_known_error_hides_no_later_end(tine, tmp_path, command, later, keys):
    assert verdict(tine, tmp_path, KNOWN + later, command=command, **keys) == "failed"


@pytest.mark.parametrize("command", ["vvp -n sim", "vvp -n sim | tee log"])
@pytest.mark.parametrize("statements", [KNOWN + "$finish;", '$fatal(1, "parity differs");'])
def test_a_known_error_alone_is_waived(tine, tmp_path, command, statements):
    assert verdict(tine, tmp_path, statements, command=command, waive=WAIVE) == "waived"


WATCHDOG = "echo sim | while read design; do\n  (sleep 600; echo TIMEOUT) &\n  vvp -n $design\ndone\n"
SERVER = """import subprocess
subprocess.Popen(["sh", "-c", "while :; do sleep 5; done"], stdin=subprocess.PIPE)
subprocess.run(["vvp", "-n", "sim"], check=True)
"""


@pytest.mark.parametrize(("command", "script"), [("bash run", WATCHDOG), ("python3 run", SERVER)], ids=["watchdog", "server"])
def test_a_sleeper_that_has_a_pipe_is_no_checker(tine, tmp_path, command, script):
    assert verdict(tine, tmp_path, "$finish;", {"run": script}, command=command, fail="TIMEOUT") == "passed"


@pytest.mark.parametrize("checker", ["sleep 30; grep -q 7", "grep -q 7; sleep 30", "read line; cat; sleep 30"])
def test_a_checker_may_sleep_before_it_reads_or_after(tine, tmp_path, checker):
    script = f"echo 7 > >({checker}; echo TIMEOUT)"
    assert verdict(tine, tmp_path, "", {"run": script}, command="bash run", fail="TIMEOUT") == "failed"


HANG = "forever #1 s = s + 1;"
VHDL = {"tb.vhd": "entity tb is end; architecture a of tb is begin process begin wait for 1 ns; end process; end;"}
LATE = 'repeat (50000) $display("a cycle of the bench"); $error("late"); $finish;'


@pytest.mark.parametrize(("statements", "command"), [(HANG, "ghdl -a tb.vhd; timeout 1 ghdl -r tb | tee log"),
                                                     (HANG, "timeout -s KILL 1 vvp -n sim | tee log"),
                                                     (LATE, "vvp -n sim | head -100")], ids=["ghdl", "vvp", "head"])
def test_a_simulator_that_was_killed_does_not_pass(tine, tmp_path, statements, command):
    assert verdict(tine, tmp_path, statements, VHDL, command=command) == "failed"


def test_a_script_may_kill_a_simulator_that_has_met_its_pass(tine, tmp_path):
    statements = '$display("DONE"); $fflush; ' + HANG
    assert verdict(tine, tmp_path, statements, command="timeout -s KILL 1 vvp -n sim | tee log", **{"pass": "DONE"}) == "passed"


GENERIC = {"tb.vhd": "entity tb is generic (n : integer := 0); end; architecture a of tb is begin assert n = 3 severity failure; end;",
           "run.sh": 'exec ghdl -r tb "$@"\n'}


def test_a_script_may_analyse_and_then_run_its_bench(tine, tmp_path):
    assert verdict(tine, tmp_path, "", GENERIC, command="ghdl -a tb.vhd && sh run.sh", args=["-gn=3"]) == "passed"


def test_a_line_of_an_earlier_plain_run_does_not_meet_pass(tine, tmp_path):
    keys = {"command": "vvp -n sim >> sim.log", "logs": ["sim.log"], "pass": "TEST PASSED"}
    assert verdict(tine, tmp_path, '$display("TEST FAILED"); $finish;', {"sim.log": "TEST PASSED\n"}, **keys) == "failed"


STOP = '$display("sum is 3, not 4"); $stop; #1 $finish;'


@pytest.mark.parametrize(("file", "logs", "wanted"), [("sim.log", "sim.log", "failed"), ("d/sim.log", "d/*.log", "failed"),
                                                      ("d/sim.log", "sim.log", "passed")])
def test_a_stop_fails_just_if_its_text_is_in_one_of_logs(tine, tmp_path, file, logs, wanted):
    command = f"mkdir d; echo >sim.log; vvp -n sim > {file}; cat {file}"
    assert verdict(tine, tmp_path, STOP, command=command, logs=[logs]) == wanted


SEEDED = 'if ($value$plusargs("seed=%d", s)) $display("seeded"); $display($random(s)); $finish;'


@pytest.mark.parametrize(("command", "wanted"), [("vvp -n -l sim_{seed}.log sim", "failed"), ("vvp -nlsim_{seed}.log sim", "failed"),
                                                 (["vvp", "-l", "{seed}.log", "sim"], "failed"),
                                                 ("vvp -l {seed}.log sim +sead={seed}", "failed"),
                                                 ("vvp -l {seed}.log sim +seed={seed}", "passed")])
def test_a_seed_in_the_name_of_vvps_own_log_is_no_seed(tine, tmp_path, command, wanted):
    assert verdict(tine, tmp_path, SEEDED, command=command, seeds=3) == wanted
