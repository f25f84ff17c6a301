"""`before` and `after` are parts of a bench's test, and take the path that all tests take."""

import shutil
import subprocess
from xml.etree import ElementTree

import pytest

from harness.build import BUILD, REPO
from harness.command import Tine
from harness.debugger import gdb
from harness.hopping import HOPPING_TINE, Hops
from harness.images import shell_image
from harness.kernel import tools_image
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until
from harness.verilated import verilate
from harness.waves import read_wave

EXAMPLE = REPO / "examples/steps"
FORGE = BUILD / "src/tools/replay/forge"
SPIN = "while :; do :; done"
SOURCE_THAT_DRAWS = """
    #include <cstdlib>
    #include <fstream>
    #include <iostream>
    int main() { std::cout << std::ifstream("in").rdbuf() << std::rand(); }"""


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


@pytest.fixture
def run_steps(tine, folder, compile_program):
    def run(tests, *flags, tine=tine, program=SUBJECT, options={}, **top):
        return tine.run("--tests", write_list(folder, tests, **{"image": str(shell_image())} | top), *flags, compile_program(program),
                        **options)

    return run


def reasons(tine, ran):
    return {name: test.get("reason") for name, test in by_name(tine, ran.result["run"]).items()}


def text(ran, test):
    return ran.files[f"{test}/stdout.log"].decode()


def test_a_step_that_fails_fails_only_its_own_test_by_name(tine, run_steps, tmp_path):
    tests = {"fine": {}, "early": {"before": "echo half >made; echo no such rule >&2; exit 2"}, "absent": {"before": ["xrun"]},
             "late": {"after": "echo differs at 12; exit 1", "seeds": [1]}, "later": {"after": "echo differs at 907; exit 1"},
             "bench": {"args": ["exit=3"]}, "line": {"args": ["say=%Error: tb.sv:3: wrong"]},
             "icarus": {"after": "echo; echo 'ERROR: ref.v:2: bad'"}, "words": {"args": ["say=ERROR: tb.v:1: only words"]}}
    ran = run_steps(tests, "--junit", tmp_path / "junit.xml", before="printf one", args=["say=two"], after="echo three")
    assert reasons(tine, ran) == {
        "fine": None, "words": None, "early": "before failed: exit with status 2, after: no such rule",
        "absent": "before failed: cannot start xrun: it is in none of the test's images, or not on its PATH",
        "late-1": "after failed: exit with status 1, after: differs at 12",
        "later": "after failed: exit with status 1, after: differs at 907",
        "bench": "exit with status 3, after: destroyed", "line": "%Error: tb.sv:3: wrong\nat stdout.log:3",
        "icarus": "after failed: ERROR: ref.v:2: bad\nat stdout.log:4"}, ran
    assert (text(ran, "fine"), text(ran, "bench"), text(ran, "early"), ran.files["early/made"]) == ("one\ntwo\nthree\n", "one\ntwo\n", "",
                                                                                                    b"half\n")
    assert tine.check("logs", ran.result["run"], "--task", "fine") == "one\ntwo\nthree\n"
    assert ran.code == 1 and "2 failed: after failed: exit with status 1, after: differs at" in ran.stderr
    failure = ElementTree.parse(tmp_path / "junit.xml").find(".//testcase[@name='early']/failure")
    assert "before failed" in failure.get("message")
    for name in ("early", "late-1", "fine"):
        tine.check("replay", ran.result["run"], "--task", name)
    for words in (["peek", "--end", "turns"], ["wave", "-o", tmp_path / "w.vcd"]):
        refused = tine(words[0], ran.result["run"], "--task", "early", *words[1:])
        assert refused.code == 2 and "never ran, since its before failed" in refused.stderr, refused


def test_the_logs_that_a_step_writes_are_judged_as_a_commands_are(tine, compile_program, tmp_path):
    folder = tmp_path / "bench[1]"
    folder.mkdir()
    error = "ERROR: ref.v:2: bad"
    write = f"mkdir -p logs; printf '\\n{error}\\n' >"
    tests = {"before": {"before": write + "logs/a", "after": "echo >logs/a"}, "after": {"after": write + "logs/a"},
             "text": {"after": write + "stderr.log; echo >logs/a"}, "unnamed": {"before": write + "other", "after": "echo >logs/a"},
             "excused": {"after": write + "logs/a", "excuse": "bad"},
             "chosen": {"before": "true", "args": ["write=stdout.log,UVM_ERROR @ 5: bad"], "logs": [], "outputs": ["*.xml"]}}
    ran = tine.run("--tests", write_list(folder, tests, image=str(shell_image()), logs=["logs"]), compile_program(SUBJECT))
    assert reasons(tine, ran) == {
        "before": f"before failed: {error}\nat logs/a:2", "after": f"after failed: {error}\nat logs/a:2",
        "text": f"after failed: {error}\nat stderr.log:2", "unnamed": None, "excused": None,
        "chosen": "UVM_ERROR @ 5: bad\nat stdout.log.own:1"}, ran


def test_only_the_bench_and_after_can_give_the_line_that_passes(tine, run_steps, folder):
    (folder / "golden").write_text("7\n")
    tests = {"before": {"before": "echo PASSED"}, "bench": {"args": ["say=PASSED"]}, "after": {"after": "echo PASSED"},
             "files": {"after": "echo PASSED >ref.log; echo 7 >sum", "logs": ["*.log"], "expect": {"sum": "golden"}},
             "no_log": {"after": "echo PASSED", "logs": ["*.log"]},
             "erased": {"args": ["write=sim.log,UVM_ERROR @ 5: bad"], "after": "echo PASSED >sim.log", "logs": ["sim.log"]}}
    found = verdicts(tine, run_steps(tests, after="true", **{"pass": "^PASSED$"}).result["run"])
    assert [name for name in tests if found[name] == "passed"] == ["bench", "after", "files"]


def test_steps_have_the_seed_the_name_and_the_variables_but_not_the_arguments(run_steps):
    script = 'name=own; seed=own; echo {name} {seed} ${name} ${seed} "$V" $#'
    ran = run_steps({"t": {"seeds": [7]}}, before=script, after=["sh", "-c", script], env={"V": "{name}/{seed}"}, args=["say={name}"])
    assert text(ran, "t-7") == "t 7 own own t/7 0\nt\nt 7 own own t/7 0\n", ran


def test_a_seed_that_reaches_before_has_reached_the_test(tine, run_steps):
    tests = {"word": {"before": "echo {seed} >in"}, "variable": {"before": "echo $S >in", "env": {"S": "{seed}"}},
             "entropy": {"before": "od -N8 /dev/urandom >in"}, "nothing": {"before": "echo 1 >in"},
             "too_late": {"before": "echo 1 >in", "after": "echo {seed}"}}
    ran = run_steps(tests, args=["show=in"], seeds=2, program=SOURCE_THAT_DRAWS)
    for name, reason in reasons(tine, ran).items():
        assert "its seeds all ran alike" in reason if name.startswith(("nothing", "too_late")) else reason is None, name
    assert all(text(ran, f"{name}-1") != text(ran, f"{name}-2") for name in ("word", "variable", "entropy"))


def test_outputs_choose_among_the_files_of_all_three(run_steps):
    ran = run_steps({"t": ["write=b.txt,2", "write=b.o,2", "fork=1,write=c.o"]}, before="echo 1 >a.txt; echo 1 >a.o; echo 1 >/tmp/far",
                    after="cat a.o b.o c.o /tmp/far >d.txt; : >d.o", outputs=["*.txt"])
    assert set(ran.files) == {f"t/{name}" for name in ("a.txt", "b.txt", "d.txt", "stdout.log", "stderr.log")}, ran
    assert ran.files["t/d.txt"] == b"1\n21\n"


def test_a_timeout_stops_whichever_part_is_running_and_replays(tine, run_steps):
    tests = {"before": {"before": "echo begun; " + SPIN}, "bench": {"args": ["hang"]}, "after": {"after": SPIN},
             "ticks": {"after": SPIN, "max_ticks": 1_000_000, "timeout": 600},
             "quick": {"args": ["spin=20000000", "clock"], "timeout": 600}}
    keys = {"before": "echo one", "after": "echo three", "timeout": 0.5}
    ran = run_steps(tests, **keys)
    run = ran.result["run"]
    assert verdicts(tine, run) == {"before": "timeout", "bench": "timeout", "after": "timeout", "ticks": "failed", "quick": "passed"}, ran
    told = reasons(tine, ran)
    assert [told[name].split()[0] for name in ("before", "bench", "after", "ticks")] == ["before", "timeout:", "after", "after"]
    assert run_steps(tests, "--input-log", run, **keys).answer == ran.answer
    for name in tests:
        tine.check("replay", run, "--task", name)


def test_children_inherit_the_files_of_before_and_after_has_theirs(tine, run_steps, folder):
    (folder / "given").write_text("given\n")
    tests = {"reads": {"args": ["fork=2,show=in", "fork=1,show=given"]},
             "writes": {"args": ["fork=1,write=made,by a child", "fork=2,append=in,+"], "after": "cat made in; echo again >made"},
             "remakes": {"args": ["fork=1,write=in,new"]}}
    ran = run_steps(tests, before="echo first >in; rm given", files={"given": "given"})
    assert (text(ran, "reads"), text(ran, "writes"), ran.files["writes/made"]) == ("first\nfirst\n", "by a childfirst\n++", b"again\n"), ran
    assert "conflict: tasks 0.2 and 0.2.0 both made in" in reasons(tine, ran)["remakes"]
    assert "1 step matches" in tine("replay", ran.result["run"], "--task", "0.0.1").stderr


def test_after_follows_a_shared_boot_which_before_cannot(tine, run_steps):
    program = """
        #include <tine/tine.h>
        #include <cstdio>
        int main() {
          std::FILE* log = std::fopen("sim.log", "w");
          std::fputs("boot\\n", log);
          std::puts("booted");
          tine_branch();
          std::fputs("test\\n", log);
        }"""
    ran = run_steps({"a": {}, "b": {"after": "exit 1"}}, branch_at="call", after="cat sim.log stdout.log", program=program)
    assert text(ran, "a") == "booted\nboot\ntest\nbooted\n" and verdicts(tine, ran.result["run"]) == {"a": "passed", "b": "failed"}, ran
    refused = run_steps({"a": {"before": "true"}}, branch_at="call", program=program)
    assert refused.code == 2 and "tests.toml:5: 'before' cannot run before a boot" in refused.stderr, refused


@pytest.mark.parametrize("tests, words", [
    ({"t": {"before": 3}}, "'before' needs"), ({"t": {"after": " "}}, "'after' needs"),
    ({"b": {}, "t": {"command": "true", "after": "true"}}, "'after' is for a bench"),
    ({"a; b": {"before": "echo {name}"}}, "as one word"), ({"t": {"before": "true", "image": "none.img"}}, "none.img: No such file")])
def test_a_bad_step_is_refused_before_anything_runs(tests, words, run_steps):
    refused = run_steps(tests)
    assert refused.code == 2 and words in refused.stderr and "tests.toml:" in refused.stderr, refused


CHANGES_ALL = {"before": "od -N90000 /dev/urandom >long; echo {seed} >in; mkdir empty; echo far >/tmp/far; echo one", "timeout": 600,
               "after": "cat in /tmp/far stdout.log; ls; cat long long >twice"}


def test_a_bench_goes_on_from_its_checkpoints_with_the_same_answer(tine, run_steps, tmp_path):
    tests = {"t": {"args": ["show=in", "spin=100000000", "write=in,changed", "spin=100000000", "list"], "seeds": 2}}
    plain = run_steps(tests, "--seed", 1, **CHANGES_ALL)
    hops = Hops(tmp_path / "hops")
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        hopped = run_steps(tests, "--seed", 1, tine=hopping, options={"env": hops.env}, **CHANGES_ALL)
    assert plain.code == 0 and hopped.answer == plain.answer and hops.count("resumed") > 1, hopped


def test_a_lost_node_changes_nothing_on_a_cluster(start_cluster, run_steps, folder, compile_program):
    cluster = start_cluster(4, "--slots", 1, "--memory", "512M")
    tests = {"short": {"args": ["show=in", "write=in,changed"], "seeds": 6},
             "long": {"args": ["show=in", "write=in,changed", "await=gate"]}}
    (cluster.folder / "gate").write_text("0")
    listed = write_list(folder, tests, image=str(shell_image()), **CHANGES_ALL)
    client = cluster.start_run("--seed", 1, "--live", f"gate={cluster.folder / 'gate'}", "--tests", listed, compile_program(SUBJECT))
    run = wait_until(client.run_id, "the job is accepted")
    wait_until(lambda: len(list(cluster.dir.glob(f"nodes/*/data/checkpoints/{run}.0.6"))) >= 2, "two nodes have the bench's checkpoint")
    wait_until(lambda: list(verdicts(cluster, run).values()).count("passed") == 6, "the others have ended")
    busy = wait_until(lambda: [node["id"] for node in cluster.nodes() if cluster.metric(node["id"], "tine_busy_slots") > 0],
                      "it is seen running")
    cluster.destroy(busy[0])
    wait_until(lambda: "task 0.6 goes on from its checkpoint" in cluster.node_logs(), "it resumes")
    with open(cluster.folder / "gate", "r+") as gate:
        gate.write("1")
    ran = client.wait()
    assert ran.code == 0 and ran.files == run_steps(tests, "--seed", 1, "--live", f"gate={cluster.folder / 'gate'}",
                                                    **CHANGES_ALL).files, ran
    cluster.check("replay", run, "--task", "long")


def test_the_example_has_the_verdicts_of_linux_and_can_be_looked_at_without_its_tools(tine, tmp_path):
    example = shutil.copytree(EXAMPLE, tmp_path / "steps", ignore=shutil.ignore_patterns("*.img", "results", "obj_dir"))
    (example / "tools.img").symlink_to(tools_image())
    bench = verilate([str(EXAMPLE / "tb.sv"), str(EXAMPLE / "core.sv")], "--binary", "--timing", "--trace")
    ran = tine.run("--tests", example / "tests.toml", "--seed", 1, bench)
    run, tests = ran.result["run"], by_name(tine, ran.result["run"])
    for name, test in tests.items():
        subprocess.run(["./generate.py", str(test["seed"]), "3" if name == "short" else "30"], cwd=example, check=True)
        (example / "trace.log").write_bytes(ran.files[f"{name}/trace.log"])
        assert (example / "program.hex").read_bytes() == ran.files[f"{name}/program.hex"]
        assert test["verdict"] == ("failed" if subprocess.run(["./compare.py"], cwd=example, capture_output=True).returncode else "passed")
    name, failed = next((name, test) for name, test in tests.items() if test["verdict"] == "failed")
    assert tests["short"]["verdict"] == "passed" and ran.stderr.count("failed: after failed: ") == 1, ran

    tine.check("export", run, tmp_path / "export")
    shutil.rmtree(example)
    words = failed["reason"].split()
    at, gave = int(words[words.index("time") + 1]) + 1, int(words[words.index("gave") + 1].rstrip(","), 0)
    with Tine(tmp_path / "elsewhere") as other:
        test = (other.check("import", tmp_path / "export").strip(), "--task", name)
        assert int(other.check("peek", *test, "--time", at, "tb.dut.result"), 0) == gave
        assert "core.sv" in other.check("blame", *test, "--time", at, "tb.dut.result")
        other.check("wave", *test, "-o", tmp_path / "wave.vcd")
        assert any(signal.endswith("result") for signal in read_wave(tmp_path / "wave.vcd"))
        assert "main" in gdb(other, test[0], name, "backtrace")
        other.check("replay", *test)
        other.check("replay", test[0])


def test_looking_at_a_bench_does_not_run_its_before_again(tine, run_steps, folder):
    (folder / "source").write_text("first\n")
    ran = run_steps({"t": ["show=in", "write=in,changed", "spin=7"]}, "--input", folder / "source", before="cat source >in; cat source",
                    timeout=600)
    run = ran.result["run"]
    subprocess.run([FORGE, tine.home / "vault", run, "input", "0"], check=True)
    assert text(ran, "t") == "first\nfirst\n" and tine("replay", run).code == 1
    assert "`before` was not run again" in tine("replay", run, "--task", "t").stderr
    tine.check("replay", run, "--task", "t")
    assert int(tine.check("peek", run, "--task", "t", "--end", "turns"), 0) == 7


def test_one_test_is_run_again_exported_and_explained_with_its_steps(tine, run_steps, folder, tmp_path):
    tests = {"other": {}, "t": {"args": ["show=in"]}}
    keys = {"before": "cat source >in", "after": "read word <stdout.log; [ $word = good ]", "timeout": 600}
    for word in ("good", "bad"):
        (folder / "source").write_text(word + "\n")
        run = run_steps(tests, "--name", "job", **keys).result["run"]
    shutil.rmtree(folder)
    assert "after failed" in tine("rerun", run, "--task", "t").stderr
    tine.check("export", run, "--task", "t", tmp_path / "export")
    assert "the file source" in tine("why", run, "--task", "t").stdout
