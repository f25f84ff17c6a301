"""A verdict follows from what a simulator and its checkers did, however the script spells that."""

import random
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


@pytest.mark.parametrize("key", ["waive", "excuse"])
def test_a_known_error_of_ghdl_hides_no_later_status(tine, tmp_path, key):
    assert verdict(tine, tmp_path, "", GHDL, vhdl(KNOWN + "std.env.stop(3);"), **{key: "parity"}) == "failed"


@pytest.mark.parametrize(("key", "command"), [("waive", "vvp -n sim"), ("excuse", "vvp -n sim | tee log")])
def test_a_known_error_of_readmemh_hides_no_later_stop(tine, tmp_path, key, command):
    assert verdict(tine, tmp_path, '$readmemh("patch.hex", m); #5 $stop;', command, **{key: "patch.hex"}) == "failed"


def test_a_status_of_ghdl_fails_behind_a_pipe(tine, tmp_path):
    assert verdict(tine, tmp_path, "", GHDL, vhdl("std.env.stop(3);"), excuse="parity") == "failed"


CHECKER = {"run": "vvp -n sim | tee >(python3 check.py)",
           "check.py": "import sys, time\ntime.sleep(0.1)\nif 'OK' not in sys.stdin.read():\n    print('BAD')\n"}


def test_a_checker_is_waited_for_though_the_bench_said_nothing(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", CHECKER, fail="BAD") == "failed"


def test_a_checker_that_sleeps_a_minute_is_waited_for_though_the_bench_said_nothing(tine, tmp_path):
    files = CHECKER | {"check.py": CHECKER["check.py"].replace("0.1", "60")}
    assert verdict(tine, tmp_path, "$finish;", "bash run", files, fail="BAD") == "failed"


def test_a_checker_of_one_line_is_waited_for(tine, tmp_path):
    assert verdict(tine, tmp_path, '$display("hello"); $finish;', "bash run", CHECKER, fail="BAD") == "failed"


@pytest.mark.parametrize("command", ["vvp -n -l sim.log sim > console.txt; true", "vvp -n sim > tmp; mv tmp sim.log",
                                     "vvp -n sim > run1.txt; ln -s run1.txt sim.log"], ids=["-l", "mv", "ln"])
def test_a_stop_fails_if_its_text_is_in_one_of_logs(tine, tmp_path, command):
    assert verdict(tine, tmp_path, STOP, command, logs=["sim.log"]) == "failed"


def test_a_stop_fails_if_stdout_is_one_of_logs(tine, tmp_path):
    assert verdict(tine, tmp_path, STOP, "vvp -n sim > sim.log; true", logs=["sim.log"]) == "failed"


HANG = "forever #1 s = s + 1;"


def test_a_hung_bench_that_timeout_ends_does_not_pass(tine, tmp_path):
    assert verdict(tine, tmp_path, HANG, "timeout 1 vvp sim | tee log") == "failed"


def test_a_hung_bench_under_n_does_not_pass(tine, tmp_path):
    assert verdict(tine, tmp_path, HANG, "timeout 1 vvp -n sim | tee log") == "failed"


DRAW = "$display($random(s)); $finish;"


@pytest.mark.parametrize(("command", "args"), [("vvp -n \\\n  -l s_{seed}.log sim", []), (["vvp"], ["-n", "-l", "s_{seed}.log", "sim"]),
                                               ("vvp -n -l s_{seed}.log sim; cat s_{seed}.log", []),
                                               ("ghdl -a tb.vhd && ghdl -r tb --vcd=w_{seed}.vcd", [])], ids=["line", "args", "cat", "vcd"])
def test_a_seed_that_only_names_an_output_is_no_seed(tine, tmp_path, command, args):
    assert verdict(tine, tmp_path, DRAW, command, vhdl(""), seeds=3, args=args) == "failed"


def test_a_seed_that_names_a_log_on_one_line_is_no_seed(tine, tmp_path):
    assert verdict(tine, tmp_path, DRAW, "vvp -n -l s_{seed}.log sim", seeds=3) == "failed"


LOOP = "printf 'sim\\nsim\\n' | while read design; do\n  (sleep 600; echo TIMEOUT) &\n  vvp -n $design {}\ndone\n"


def test_a_watchdog_sleeps_on_after_a_loop_that_is_left_early(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", {"run": LOOP.format("&& break")}, fail="TIMEOUT") == "passed"


def test_a_watchdog_sleeps_on_after_a_whole_loop(tine, tmp_path):
    assert verdict(tine, tmp_path, "$finish;", "bash run", {"run": LOOP.format("")}, fail="TIMEOUT") == "passed"


def verdicts_of(tine, folder, benches, tests, waivers=()):
    """`benches` has the statements of each design, by its name."""
    for name, statements in benches.items():
        (folder / f"{name}.v").write_text(f"module tb; integer s = 0; reg [7:0] m[0:3]; initial begin\n{statements}\nend endmodule\n")
        subprocess.run(["iverilog", "-g2012", "-o", name, f"{name}.v"], cwd=folder, check=True)
    ran = tine.run("--tests", write_list(folder, tests, waivers, image=[str(tools_image()), str(image_of("mv", "ln", "cp", "mkdir"))]))
    assert ran.result, ran
    return {name: test["verdict"] for name, test in by_name(tine, ran.result["run"]).items()}


def test_a_sleeper_is_waited_for_just_if_a_pipe_was_redirected_to_it(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    rng, tests, wanted = random.Random(3945), {}, {}
    checkers = ["{0} | tee >({1})", "{0} > >({1})", "exec > >({1}); {0}", "mkfifo p; ({1}) <p & {0} >p"]
    watchdogs = ["{0} | {{ ({1}) & read line; true; }}", "{0} | {{ ({1}) & true; }}", "{{ ({1}) & true; }} < <({0})",
                 "{0} | while read line; do ({1}) & break; done"]
    for case, form in enumerate((checkers + watchdogs) * 4):
        source = rng.choice(["true", "echo a", "printf 'a\\nb\\n'"])
        sleeper = f"sleep {rng.choice([0.1, 3, 60, 900])}; cat >/dev/null; echo WOKE"
        (folder / f"run{case}").write_text(form.format(source, sleeper) + "\n")
        tests[f"t{case}"] = {"command": f"bash run{case}", "fail": "WOKE"}
        wanted[f"t{case}"] = "failed" if form in checkers else "passed"
    assert verdicts_of(tine, folder, {}, tests) == wanted


def test_a_known_error_is_waived_just_if_nothing_else_went_wrong(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    rng, benches, tests, wanted = random.Random(3940), {"stops": "$stop;"}, {}, {}
    runs_on = ['$error("known");', '$readmemh("known", m);', '$error("$past: known");']
    for case in range(24):
        known, later = rng.choice([*runs_on, '$fatal(1, "known");']), rng.choice(["$finish;", "$stop;", "$finish_and_return(3);"])
        second = rng.choice(["", "", "; vvp -n stops | cat"])
        benches[f"b{case}"] = f"{known} #5 {later}"
        tests[f"t{case}"] = {"command": f"vvp -n b{case} | tee log{second}"}
        wanted[f"t{case}"] = "failed" if second or (known in runs_on and later != "$finish;") else "waived"
    assert set(wanted.values()) == {"failed", "waived"}
    assert verdicts_of(tine, folder, benches, tests, [{"test": "*", "error": "known", "reason": "BUG-1"}]) == wanted


def test_a_stop_fails_just_if_what_its_simulator_wrote_is_in_a_log(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    benches = {"says": STOP, "silent": "$stop;", "good": '$display("fine");',
               "own": 's = $fopen("sim.log"); $fdisplay(s, "cycle 1"); $display("x"); $stop;'}
    ways = ["vvp -n {} > a; cp a sim.log", "vvp -n {} > a; cat a >> sim.log", "vvp -n {} > a; ln a sim.log",
            "mkdir d; vvp -n {} > d/a; mv d/a sim.log", "vvp -n -l sim.log {} > a; true"]
    failing = [way.format(bench) for way in ways for bench in ("says", "silent")] + ["vvp -n own > a; true"]
    passing = [way.format("good") for way in ways] + ["vvp -n says > a; grep sum a && vvp -n good > sim.log"]
    tests = {f"t{i}": {"command": command, "logs": ["sim.log"]} for i, command in enumerate(failing + passing)}
    wanted = {name: "failed" if test["command"] in failing else "passed" for name, test in tests.items()}
    assert verdicts_of(tine, folder, benches, tests) == wanted


@pytest.mark.parametrize("command", ["timeout -s HUP 1 vvp sim | cat", "timeout 1 vvp sim; true", "(sleep 1; kill $$) & exec vvp sim"])
def test_a_simulator_that_was_told_to_end_does_not_pass(tine, tmp_path, command):
    assert verdict(tine, tmp_path, HANG, command) == "failed"


def test_seeds_pass_just_if_one_word_with_the_seed_names_no_output(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    (folder / "by_name").write_text('seed=${1#s_}; vvp -n sim +seed=${seed%.log} > "$1"\n')
    outputs = ["vvp -n sim @ > s_{seed}.log; cat ./s_{seed}.log", "vvp -n sim @ | tee s_{seed}.log; cat $PWD/s_{seed}.log",
               "mkdir r_{seed}; cd r_{seed}; vvp -n ../sim @", "mkdir r_{seed}; vvp -n sim @ > r_{seed}/log",
               "vvp -n sim @ > log; mv log s_{seed}.log", "LOG=s_{seed}.log; vvp -n -l $LOG sim @"]
    failing = [command.replace("@", plusarg) for command in outputs for plusarg in ("", "+sead={seed}")]
    passing = [command.replace("@", "+seed={seed}") for command in outputs]
    passing += ["sh by_name s_{seed}.log", "mkdir {seed}; cd {seed}; vvp -n ../sim +seed={seed}"]
    tests = {f"t{i}": {"command": command, "seeds": 2} for i, command in enumerate(failing + passing)}
    found = verdicts_of(tine, folder, {"sim": 'if ($value$plusargs("seed=%d", s)) s = s; ' + DRAW}, tests)
    wanted = {name: "failed" if tests[name.split("-")[0]]["command"] in failing else "passed" for name in found}
    assert found == wanted and len(found) == 2 * len(tests)


@pytest.mark.parametrize(("severity", "flag"), [("failure", ""), ("error", "--assert-level=error"), ("error", "")])
def test_a_known_error_of_ghdl_that_ends_it_or_is_alone_is_waived(tine, tmp_path, severity, flag):
    command = GHDL.replace("| tee", f"{flag} | tee")
    assert verdict(tine, tmp_path, "", command, vhdl(KNOWN.replace("error", severity)), waive="parity") == "waived"
