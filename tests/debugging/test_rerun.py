"""`tine rerun` and `export --task` need nothing but the saved run, and leave its job's history alone."""

import json
import random
import shutil

import pytest

from harness.command import Tine
from harness.images import shell_image
from harness.listed import by_name, write_list
from harness.saved_builds import BAD, GOOD, build_of, runs_of
from harness.users import add_user
from harness.verilated import verilate_text


def run_and_forget(tine, folder, tests, *flags, build=None, rom="old", **top):
    """Nothing that the run was made from is left on the host."""
    folder.mkdir()
    (folder / ("rom.hex" if build else "rom")).write_text(rom + "\n")
    program = [shutil.copy(build, folder / "bench")] if build else []
    ran = tine.run("--tests", write_list(folder, tests, **top), "--name", "job", *program, *flags)
    shutil.rmtree(folder)
    assert ran.code in (0, 1), ran
    return ran


def shown(text):
    return dict(line.partition(" ")[::2] for line in text.splitlines())


def run_bench(tine, folder, build=BAD, *flags, rom="old"):
    tests = {"first": [],
             "random": {"args": ["+seed={seed}", "+clock"], "seeds": [5, 13], "files": {"rom": "rom.hex"}, "env": {"MODE": "own"}}}
    return run_and_forget(tine, folder, tests, *flags, build=build_of(build), rom=rom, args=["+verbosity=low"])


def check_reruns_of_a_bench(tine, tmp_path):
    good = run_bench(tine, tmp_path / "good", GOOD, rom="older").result["run"]
    ran = run_bench(tine, tmp_path / "bad", BAD, "--night", "monday")
    run, saved = ran.result["run"], shown(ran.files["random-13/stdout.log"].decode())

    same = tine("rerun", run, "--task", "random-13", collect=True)
    assert same.code == 1 and shown(same.stdout) == saved and list(by_name(tine, same.result["run"])) == ["random-13"], same
    assert same.files["random-13/stdout.log"] == ran.files["random-13/stdout.log"]
    fixed = tine("rerun", run, "--task", "0.2", "--program-of", good, "--env", "MODE=new", "--", "+more")
    del saved["%Error:"]
    assert fixed.code == 0 and shown(fixed.stdout) == saved | {"build": "0", "mode": "new", "args": saved["args"] + "[+more]"}, fixed
    other = tine("rerun", run, "--task", "random-13", "--inputs-of", good, "--replace-args", "--", "x")
    assert other.code == 0 and shown(other.stdout) == saved | {"rom": "older", "args": "[x]"}, other
    answer = json.loads(tine("rerun", run, "--task", "random-13", "--json").stdout)
    assert (answer["status"], answer["test"]["seed"], answer["test"]["verdict"]) == ("failed", 13, "failed")
    return run


def test_a_bench_is_run_again_with_one_thing_changed(tine, tmp_path):
    run = check_reruns_of_a_bench(tine, tmp_path)
    assert [each["run"] for each in json.loads(tine.check("ls", "--night", "monday", "--json"))] == [run]
    assert "with a new error" in tine.check("ls")
    # The last rerun that passed must not make tonight's failure new.
    tine.check("rerun", run, "--task", "random-13", "--replace-args")
    tonight = run_bench(tine, tmp_path / "tonight", BAD, "--night", "tuesday")
    [report] = json.loads(tine.check("ls", "--night", "tuesday", "--failed", "--json"))
    assert [test["new"] for test in report["unpassed_tests"]] == [False], tonight


def test_on_a_cluster_a_rerun_reaches_and_shows_only_what_its_user_may_read(start_cluster, tmp_path):
    cluster = start_cluster(3)
    alice, bob, carol = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu", "io"), add_user(cluster, "carol", "io")
    run = check_reruns_of_a_bench(alice, tmp_path)
    again = json.loads(bob("rerun", run, "--task", "random-13", "--json").stdout)["run"]
    assert again in [each["run"] for each in runs_of(alice)] and runs_of(carol) == []
    own = run_bench(carol, tmp_path / "carols").result["run"]
    mixed = [["rerun", own, flag, run] for flag in ("--program-of", "--inputs-of")]
    for words in (["rerun", run], *mixed, ["export", run, tmp_path / "x"], ["why", run]):
        refused = carol(*words, "--task", "random-13")
        assert refused.code == 2 and run in refused.stderr, refused
    bob.check("export", run, "--task", "random-13", tmp_path / "one.tine")
    imported = carol.check("import", tmp_path / "one.tine").strip()
    assert carol("replay", imported).code == 0 and carol("rerun", imported, "--task", "random-13").code == 1


@pytest.mark.parametrize("seed", range(6))
def test_a_new_plusarg_is_the_first_match_and_the_last_and_no_argument_is_lost(tine, tmp_path, seed):
    draw = random.Random(seed)
    plusargs = [[f"+{name}={draw.randrange(4)}" for name in draw.sample("abcd", draw.randrange(4))] for _ in range(4)]
    line, top, own, new = ([*some, f"word{i}"] for i, some in enumerate(plusargs))
    ran = run_and_forget(tine, tmp_path / "job", {"t": own}, "--", *line, build=build_of(GOOD), args=top)
    before = shown(ran.files["t/stdout.log"].decode())["args"][1:-1].split("][")
    after = shown(tine.check("rerun", ran.result["run"], "--task", "t", "--", *new))["args"][1:-1].split("][")
    assert set(after) == set(before + new) and [word for word in after if word[0] != "+"] == [f"word{i}" for i in range(4)]
    for name in "abcd":
        wanted, got = ([word for word in words if word.startswith(f"+{name}=")] for words in (new, after))
        wanted = wanted or [word for word in before if word.startswith(f"+{name}=")]
        assert (got[:1], got[-1:]) == (wanted[:1], wanted[-1:]), (before, new, after)


def test_a_command_runs_again_with_other_images_also_after_an_export(tine, tmp_path):
    top = {"image": str(shell_image()), "command": 'echo "$(cat rom) $WAVES {seed}"'}
    old, new = (run_and_forget(tine, tmp_path / rom, {"a": {}, "t": {"seeds": 2}}, rom=rom, **top).result["run"] for rom in ("old", "new"))
    seed = by_name(tine, new)["t-2"]["seed"]
    assert tine.check("rerun", new, "--task", "t-2", "--env", "WAVES=1", "--", "x") == f"new 1 {seed} x\n"
    assert tine.check("rerun", new, "--task", "t-2", "--program-of", old) == f"old  {seed}\n"
    tine.check("export", new, "--task", "t-2", tmp_path / "one.tine")
    with Tine(tmp_path / "elsewhere") as other:
        run = other.check("import", tmp_path / "one.tine").strip()
        other.check("replay", run)
        assert other.check("rerun", run, "--task", "t-2", "--env", "WAVES=2") == f"new 2 {seed}\n"
    bench = run_bench(tine, tmp_path / "bench").result["run"]
    for run, test, donor in (new, "a", bench), (bench, "first", new):
        refused = tine("rerun", run, "--task", test, "--program-of", donor)
        assert refused.code == 2 and f"run {donor} has no" in refused.stderr, refused


def test_a_run_with_no_list_runs_again_whole_with_its_stdin(tine, compile_program):
    program = compile_program("""#include <iostream>
    int main(int count, char** words) { std::string typed; std::cin >> typed; std::cout << typed << words[count - 1]; }""")
    run = tine.run(program, "--", "-one", stdin="typed").result["run"]
    assert tine.check("rerun", run) == "typed-one" and tine.check("rerun", run, "--", "-two") == "typed-two"
    assert json.loads(tine.check("rerun", run, "--json"))["status"] == "ok"


def test_an_exported_test_has_its_logged_values_and_nothing_of_the_others(tine, tmp_path):
    secret = random.Random(1).randbytes(64).hex()
    tests = {"other": {"files": {"rom": "rom.hex"}}, "t": ["+clock", "+seed=13"]}
    ran = run_and_forget(tine, tmp_path / "job", tests, build=build_of(BAD), rom=secret)
    tine.check("export", ran.result["run"], "--task", "t", tmp_path / "one.tine")
    assert secret.encode() not in (tmp_path / "one.tine").read_bytes() and len(runs_of(tine)) == 1
    with Tine(tmp_path / "elsewhere") as other:
        run = other.check("import", tmp_path / "one.tine").strip()
        assert other.wait(run).files == {name: data for name, data in ran.files.items() if name.startswith("t/")}
        assert by_name(other, run)["t"]["reason"] == by_name(tine, ran.result["run"])["t"]["reason"]
        other.check("replay", run)
        assert " main " in other.check("debug", run, "--task", "t", "--", "-batch", "-ex", "backtrace")


def test_a_rerun_prints_its_boots_text_once_and_fills_in_its_name(tine, tmp_path):
    bench = verilate_text({"tb.sv": """module tb; string name;
      initial begin $display("booted"); #100 void'($value$plusargs("name=%s", name));
        $display("I am %s", name); $display($urandom); $finish; end
    endmodule"""})
    ran = run_and_forget(tine, tmp_path / "job", {"t": {"seeds": 2}}, build=bench, branch_at=50, max_time=1000)
    text = tine.check("rerun", ran.result["run"], "--task", "t-2", "--", "+name={name}.hex")
    assert text.splitlines()[:2] == ["booted", "I am t.hex"] and text.count("booted") == 1


def test_a_test_after_a_shared_boot_is_exported_and_rerun_as_it_was(tine, tmp_path):
    bench = verilate_text({"tb.sv": """module tb; int value /*verilator public*/, boots = 1;
      initial begin void'($value$plusargs("boots=%d", boots)); #100 value = $urandom; #1 $display("%0d %0d", boots, value); $finish; end
    endmodule"""})
    ran = run_and_forget(tine, tmp_path / "job", {"t": {"seeds": 3}}, build=bench, branch_at=50, max_time=1000)
    value = int(ran.files["t-3/stdout.log"].split()[1])
    tine.check("export", ran.result["run"], "--task", "t-3", tmp_path / "one.tine")
    with Tine(tmp_path / "elsewhere") as other:
        run = other.check("import", tmp_path / "one.tine").strip()
        assert int(other.check("peek", run, "--task", "t-3", "--end", "tb.value"), 16) == value % 2**32
        assert other.check("rerun", run, "--task", "t-3", "--", "+boots=2").split()[:2] == ["2", str(value)]


def test_an_unknown_run_or_test_is_named(tine, tmp_path):
    run = run_bench(tine, tmp_path / "job").result["run"]
    for verb in ["rerun"], ["why"], ["export", tmp_path / "x"]:
        for word, whose, test in ("abc123", "abc123", "first"), ("frist", run, "frist"), ("0.9", run, "0.9"):
            refused = tine(verb[0], whose, *verb[1:], "--task", test)
            assert refused.code == 2 and word in refused.stderr, refused
    for words, said in (
        (["rerun", run], "--task"),
        (["why", run], "--task"),
        (["rerun", run, "--task", "first", "--program-of", "abc123"], "abc123"),
        (["why", run, "--task", "first"], "has not failed"),
        (["why", "--night", "never"], "never"),
    ):
        refused = tine(*words)
        assert refused.code == 2 and said in refused.stderr, refused
    assert len(runs_of(tine)) == 1 and not (tmp_path / "x").exists()
