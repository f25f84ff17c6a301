"""A test runs with the arguments, keys and files that its user gave, or its list is refused, or it does not pass."""

import random
import re
import tomllib

import pytest

from harness.images import image_of, shell_image
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.verilated import verilate_text


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


@pytest.fixture(scope="module")
def subject(compile_program):
    return compile_program(SUBJECT)


BEFORE = ["", "true && ", "cd . ; ", "echo 'a | b' >x\n", "N=1 ", "echo 7 | "]
AFTER = ["", " >&2", " 2>&1 | tee log", " | cat | cat\n", " >log; cat log", " && echo \"a;b\"", " || true", " >log\ncat log", " | ./check"]


@pytest.mark.parametrize("seed", range(2))
def test_arguments_reach_the_simulator_or_the_refusal_spells_how(tine, folder, seed):
    for name, body in ("vvp", 'echo "got $*"'), ("simulate", 'echo "got $*"'), ("check", "cat"):
        (folder / name).write_text(f"#!/bin/sh\n{body}\n")
        (folder / name).chmod(0o755)
    draw = random.Random(seed)
    for after in AFTER:
        program = draw.choice(["./vvp", "./simulate"])
        script = draw.choice(BEFORE[:-1] if program == "./simulate" else BEFORE) + f"{program} sim{after}"

        def run(command):
            return tine.run("--tests", write_list(folder, {"t": ["+burst"]}, image=str(image_of("cat", "tee")), command=command))

        ran = run(script)
        assert (ran.code == 2) == (after not in AFTER[:2]), ran
        if ran.code == 2:
            ran = run(tomllib.loads(re.search(r"command = '''.*'''", ran.stderr, re.DOTALL)[0])["command"])
        assert ran.code == 0 and b"got sim +burst\n" in ran.files["t/stdout.log"] + ran.files["t/stderr.log"], (script, ran)


def write_files(folder, files):
    for name, text in files.items():
        (folder / name).write_text(text)


SISTERS = {"alu.toml": "fail = 'MISMATCH'\ninclude = 'add.toml'\n", "add.toml": "[[test]]\nname = 'add'\nargs = ['say=MISMATCH']\n",
           "cache.toml": "fail = 'STALE'\nargs = ['say=STALE']\ninclude = 'hit.toml'\n", "hit.toml": "[[test]]\nname = 'hit'\n"}


def test_a_file_that_only_includes_tests_keeps_its_keys_to_them(tine, folder, subject):
    write_files(folder, SISTERS | {"night.toml": "include = ['alu.toml', 'cache.toml']\n"})
    ran = tine.run("--tests", folder / "night.toml", subject)
    said = {name: test["reason"] for name, test in by_name(tine, ran.result["run"]).items()}
    assert "MISMATCH" in said["add"] and "STALE" in said["hit"] and b"STALE" not in ran.files["add/stdout.log"], ran


def test_such_a_file_beside_other_tests_is_refused_until_it_says_so(tine, folder, subject):
    write_files(folder, SISTERS | {"night.toml": "include = 'alu.toml'\n[[test]]\nname = 'own'\nargs = ['say=MISMATCH']\n"})
    ran = tine.run("--tests", folder / "night.toml", subject)
    assert ran.code == 2 and "night.toml:1: " in ran.stderr and "add the line test = []" in ran.stderr, ran
    write_files(folder, {"alu.toml": SISTERS["alu.toml"] + "test = []\n"})
    assert verdicts(tine, tine.run("--tests", folder / "night.toml", subject).result["run"]) == {"add": "failed", "own": "passed"}


@pytest.mark.parametrize("given, expected", [([], "+stress +n=1"), (["+verbose"], "+stress +n=1 +verbose"),
                                             (["+n=2"], "+stress +n=2 +n=1 +n=2"), (["+n=1", "+stress"], "+n=1 +stress")])
def test_failed_in_adds_to_the_runs_arguments(tine, folder, given, expected):
    listed = write_list(folder, {"t": {}}, image=str(shell_image()), command=["sh", "-c", 'echo "$*"; false', "sh"])
    night = tine.run("--tests", listed, "--", "+stress", "+n=1")
    again = tine.run("--tests", listed, "--failed-in", night.result["run"], "--", *given)
    assert again.files["t/stdout.log"].decode().strip() == expected, again


@pytest.mark.parametrize("verb", ["submit", "run"])
def test_a_job_that_is_refused_fails_its_night(tine, folder, subject, verb):
    tine.submit("--night", "n", "--name", "uart", "--tests", write_list(folder, {"t": {}}), subject)
    refused = tine(verb, "--night", "n", "--name", "cpu", "--tests", write_list(folder, {"t": {"files": {"a": "gone.hex"}}}), subject)
    waited = tine("wait", "--night", "n", "--junit", folder / "night.xml")
    assert (refused.code, refused.stdout, waited.code) == (2, "", 1), waited
    for report in waited.stderr, tine.check("ls", "--night", "n"), (folder / "night.xml").read_text():
        assert "cpu (refused)" in report and "gone.hex" in report, report
    tine.check("rm", re.search(r"tine rm (\w+)", refused.stderr)[1])
    assert tine("wait", "--night", "n").code == 0


@pytest.mark.parametrize("pattern, is_refused", [("result.*[OK]", True), ("[Ok] done", True), ("end [ DONE ]", True), ("x [SIM-OK]", True),
                                                 ("[T1] passed", True), ("[Oo][Kk]", False), ("bits [xz]+ ok", False),
                                                 ("is [0-9a-fxz]", False), ("is [xXzZ]", False), ("bit [01]", False)])
def test_a_word_in_brackets_is_refused(tine, folder, subject, pattern, is_refused):
    ran = tine.run("--tests", write_list(folder, {"t": {}}, **{"pass": pattern}), subject)
    assert (ran.code, "\\[" in ran.stderr) == ((2, True) if is_refused else (1, False)), ran


READER = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstring>
extern "C" [[gnu::weak]] void tine_branch();
int main(int argc, char** argv) {
  const auto open = [&] { std::fopen(std::strchr(argv[2], '=') + 1, argv[1]); };
  argc > 3 && argv[3][0] == 'c' ? (void)tine::fork(open, {.keep = tine::only()}).join() : open();
  tine_branch();
}
"""


def test_a_bench_does_not_pass_without_a_file_that_a_plain_run_finds(tine, folder, compile_program):
    (folder / "data").mkdir()
    (folder.parent / "start").mkdir()
    write_files(folder, dict.fromkeys(["a.hex", "data/b.hex", "../far.hex", "../start/c.hex", "data/old.log"], "00"))
    found = ["a.hex", "./data//b.hex", "c.hex", "../far.hex", str(folder / "a.hex"), "data"]
    tests = {f"forgot {number}": ["r", f"+file={name}"] for number, name in enumerate(found)} | {"forgot in a child": ["r", "=a.hex", "c"]}
    tests |= {"nowhere": ["r", "=optional.cfg"], "to write": ["w", "=data/old.log"],
              "given": {"args": ["r", "=a.hex"], "files": {"a.hex": "a.hex"}},
              "meant": {"args": ["r", "=a.hex"], "excuse": "read a.hex"}}
    program = compile_program(READER)
    ran = tine.run("--tests", write_list(folder, tests), program, cwd=folder.parent / "start")
    assert verdicts(tine, ran.result["run"]) == {name: "failed" if "forgot" in name else "passed" for name in tests}, ran
    assert "it tried to read data/b.hex, which a plain run would have found" in ran.stderr
    (folder / "a.hex").unlink()
    assert tine("replay", ran.result["run"]).code == 0
    booted = tine.run("--tests", write_list(folder, {"t": {}}, branch_at="call", args=["r", "=data/b.hex"]), program)
    assert booted.code == 1 and "it tried to read data/b.hex" in booted.stderr, booted


@pytest.mark.parametrize("then, code", [("", 1), ('std::fopen("a.hex", "w");', 0)])
def test_a_file_that_a_bench_only_looks_for_counts_unless_it_makes_it(tine, folder, compile_program, then, code):
    (folder / "a.hex").write_text("00")
    program = compile_program(f'#include <cstdio>\n#include <filesystem>\nint main() {{ (void)std::filesystem::exists("a.hex"); {then} }}')
    assert tine.run("--tests", write_list(folder, {"t": {}}), program).code == code


@pytest.mark.xfail(strict=True, reason="W3110: a job knows only the names near its list")
def test_a_bench_does_not_pass_without_a_file_outside_the_lists_folder(tine, folder, compile_program):
    (folder.parent / "a.hex").write_text("00")
    program = compile_program('#include <cstdio>\nint main() { return std::fopen("../a.hex", "r") != nullptr; }')
    assert tine.run("--tests", write_list(folder, {"t": {}}), program).code == 1


@pytest.mark.parametrize("name, text", [("run.sh", "echo ${SUITE:-smoke}"), ("run", "#!/bin/sh\necho $SUITE"), ("Makefile", "SUITE ?= a"),
                                        ("a.mk", "all: $(SUITE)"), ("a.py", "os.environ.get('SUITE')"), ("a.pl", "$ENV{SUITE}"),
                                        ("a.tcl", "$::env(SUITE)")])
def test_a_variable_that_a_script_reads_and_only_the_shell_has_is_named(tine, folder, name, text):
    (folder / name).write_text(text + "\n$HOME $UNSET\n")
    (folder.parent / "tools").mkdir()
    (folder.parent / "tools/other.sh").write_text("$UNREAD")
    (folder / "linked").symlink_to("../tools")
    listed = write_list(folder, {"t": {}}, image=str(shell_image()), command="true")
    shell = {"SUITE": "floating", "UNREAD": "1"}
    assert re.findall(r"(\S+) reads the variable (\w+)", tine.run("--tests", listed, env=shell).stderr) == [(name, "SUITE")]
    assert "reads the variable" not in tine.run("--tests", listed, "--env", "SUITE=a", env=shell).stderr


DESIGN = """module tb(input int way, output int stimulus);
  initial begin
    stimulus = 1;
    if (way == 1) void'($value$plusargs("seed=%d", stimulus));
    if (way == 2) void'($value$plusargs("error_seed=%d", stimulus));
  end
endmodule
"""
HARNESS = r"""
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>
#include "Vtb.h"
int main(int argc, char** argv) {
  Verilated::commandArgs(argc, argv);
  const std::vector<std::string> all(argv, argv + argc);
  Vtb top;
  top.way = std::atoi(std::getenv("WAY"));
  top.eval();
  unsigned stimulus = top.stimulus;
  for (const std::string& each : all) {
    if (top.way == 2 && each.starts_with("+seed=")) stimulus = std::mt19937(std::stoi(each.substr(6)))();
  }
  std::printf("%u\n", stimulus);
}
""".replace('each.starts_with("+seed=")', 'each.rfind("+seed=", 0) == 0')


def test_a_main_that_copies_argv_does_not_hide_a_seed_that_was_missed(tine, folder):
    ways = {"right": ("+seed={seed}", 1), "misspelt": ("+SEED={seed}", 1), "verilators": ("+verilator+seed+{seed}", 1),
            "read by main": ("+seed={seed}", 2)}
    tests = {name: {"args": [argument], "env": {"WAY": str(way)}} for name, (argument, way) in ways.items()}
    ran = tine.run("--tests", write_list(folder, tests, seeds=[7, 8]), verilate_text({"tb.sv": DESIGN, "harness.cpp": HARNESS}))
    told = by_name(tine, ran.result["run"])
    for name in ways:
        differ = ran.files[f"{name}-7/stdout.log"] != ran.files[f"{name}-8/stdout.log"]
        reason = told[f"{name}-7"]["reason"]
        assert reason is None if differ else "it asked for +seed=, which none" in reason, (name, reason)


@pytest.mark.xfail(strict=True, reason="W3109: copies of one run are counted apart, but pass")
def test_seeds_that_only_repeat_a_run_do_not_exit_with_0(tine, folder, compile_program):
    program = compile_program("int main() { unsigned own = 1; return (own = own * 69069 + 1) == 0; }")
    assert tine.run("--tests", write_list(folder, {"copy": {"seeds": 3}}), program).code != 0


@pytest.mark.xfail(strict=True, reason="W3110: a plusarg that overrides the top's is given twice")
def test_a_bench_that_collects_a_plusarg_gets_each_value_once(tine, folder):
    ran = tine.run("--tests", write_list(folder, {"t": ["+load=b"]}, args=["+load=a"], image=str(shell_image()), command="echo"))
    assert ran.files["t/stdout.log"].count(b"+load=b") == 1
