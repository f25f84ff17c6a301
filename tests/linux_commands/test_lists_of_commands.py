"""A command shares all of a bench's path: the list's keys, verdicts, files, timeouts, replay and export."""

import json
import os
import random
import shutil
import subprocess
from urllib.request import urlopen

import pytest

from harness.build import REPO
from harness.command import Tine
from harness.images import image_of, shell_image
from harness.kernel import tools_image
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


def run_list(tine, folder, tests, *flags, **top):
    return tine.run("--tests", write_list(folder, tests, **{"image": str(shell_image())} | top), *flags)


def text(ran, test):
    return ran.files[f"{test}/stdout.log"].decode()


def test_arguments_follow_a_list_and_a_script(tine, folder):
    tests = {"list": {"command": ["sh", "-c", 'printf "[%s]" "$@"', "sh", "{seed}"], "args": ["c d"], "seeds": [7]},
             "script": {"command": "true && printf '[%s]' {seed}\n", "args": ["$HOME; *"], "seeds": [9]}}
    ran = run_list(tine, folder, tests, "--", "a", args=["b"])
    assert ran.code == 0, ran
    assert (text(ran, "list-7"), text(ran, "script-9")) == ("[7][a][b][c d]", "[9][a][b][$HOME; *]")


def test_the_environment_is_fixed_but_for_env(tine, folder, monkeypatch):
    monkeypatch.setitem(tine.env, "SECRET", "of the host")
    ran = run_list(tine, folder, {"t": {"env": {"LANG": "C.UTF-8", "S": "{seed}"}, "seeds": [5]}}, "--env", "K=v", command=["env"])
    assert sorted(text(ran, "t-5").splitlines()) == [
        "HOME=/", "K=v", "LANG=C.UTF-8", "PATH=/usr/bin", f"PWD={folder}", "S=5", "TZ=UTC0", "USER=tine"], ran


def test_a_profile_has_a_commands_time_as_the_programs(tine, folder):
    ran = run_list(tine, folder, {"t": {}}, command="i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done")
    assert json.loads(tine.check("profile", ran.result["run"], "--json"))["other_tasks"]["program"] > 0


def test_cpus_is_what_it_is_told(tine, folder):
    ran = run_list(tine, folder, {"one": {}, "four": {"cpus": 4}}, command=["nproc"])
    assert (text(ran, "one"), text(ran, "four")) == ("1\n", "4\n"), ran


def test_later_images_cover_earlier_ones_and_files_cover_all(tine, folder, tmp_path):
    rtl = tmp_path / "rtl"
    rtl.mkdir()
    for name in ("kept", "covered"):
        (rtl / name).write_text(f"old {name}\n")
    tine.check("image", "-o", folder / "old.img", rtl)
    (rtl / "kept").unlink()
    (rtl / "covered").write_text("new covered\n")
    for name in ("a", "b", "c"):
        (folder / name).write_text(f"folder's {name}\n")
        (tmp_path / name).write_text(f"given {name}\n")
    command = "cat ../rtl/kept ../rtl/covered a b c && [ b -nt a ] && [ ! -e old.img ]"
    ran = run_list(tine, folder, {"t": {"files": {"c": "../a"}}}, "--input", tmp_path / "b", "--input", tmp_path / "c",
                   image=[str(shell_image()), "old.img", "../rtl"], command=command)
    assert ran.code == 0 and text(ran, "t") == "old kept\nnew covered\nfolder's a\ngiven b\ngiven a\n", ran


def test_outputs_choose_files_but_never_hide_what_is_judged(tine, folder):
    (folder / "golden").write_text("3\n")
    command = "mkdir d; echo 1 >a.xml; echo 2 >sim.log; echo 3 >'s[1]'; echo 4 >d/junk; echo 5 >/tmp/scratch"
    ran = run_list(tine, folder, {"all": {}, "some": {"outputs": ["*.xml"]}}, command=command, logs=["sim.log"], expect={"s[1]": "golden"})
    common = {"a.xml", "sim.log", "s[1]", "stdout.log", "stderr.log"}
    assert ran.code == 0 and set(ran.files) == {f"{test}/{name}" for test in ("all", "some") for name in common} | {"all/d/junk"}, ran
    assert sorted(os.listdir(folder)) == ["golden", "tests.toml"]


def test_outputs_never_hide_text_that_was_sent_to_the_name_of_its_log(tine, folder):
    tests = {log: {"command": f"echo 'ERROR: tb.v:2: bad' >{log}.log"} for log in ("stdout", "stderr")}
    ran = run_list(tine, folder, tests, outputs=["*.xml"])
    assert verdicts(tine, ran.result["run"]) == {"stdout": "failed", "stderr": "failed"}, ran


def test_a_log_of_an_earlier_native_run_is_no_evidence(tine, folder):
    (folder / "sim.log").write_text("TEST PASSED\n")
    ran = run_list(tine, folder, {"t": {}}, command="true", logs=["sim.log"], **{"pass": "TEST PASSED"})
    assert verdicts(tine, ran.result["run"]) == {"t": "failed"}


def test_a_link_to_a_file_that_the_test_wrote_is_judged_and_delivered(tine, folder):
    (folder / "old").write_text("ERROR: tb.v:1: of last night\n")
    links = "echo fine >a.log; ln -s old old.log; ln -s loop.log loop.log; ln -s /dev/stdout text.log; ln -s . here"
    links += "; ln -s /tmp/run latest.log"
    tests = {"fine": {"command": f"{links}; echo fine >/tmp/run"},
             "wrong": {"command": f"{links}; echo 'ERROR: tb.v:2: bad' >/tmp/run"}}
    ran = run_list(tine, folder, tests, logs=["*.log"])
    assert verdicts(tine, ran.result["run"]) == {"fine": "passed", "wrong": "failed"}
    assert {name for name in ran.files if name.startswith("fine/")} == {f"fine/{name}.log" for name in ("a", "latest", "stdout", "stderr")}
    assert ran.files["fine/latest.log"] == b"fine\n"


def test_one_simulation_does_not_count_as_many_seeds(tine, folder):
    body = 'if (!$value$plusargs("s=%d", s)) s = 1; $display($random(s));'
    (folder / "tb.v").write_text(f"module tb; int s; initial begin {body} end endmodule")
    build = "iverilog -g2012 -o sim tb.v && vvp sim"
    tests = {"unseeded": {}, "argument": {"args": ["+s={seed}"]}, "word": {"command": build + " +s={seed}"},
             "variable": {"command": build + " +s=$S", "env": {"S": "{seed}"}},
             "entropy": {"command": build + " +s=$(python3 -c 'import random; print(random.randrange(1 << 30))')"}}
    ran = run_list(tine, folder, tests, image=str(tools_image()), command=build, seeds=3)
    told = by_name(tine, ran.result["run"])
    for name in tests:
        seeds = [f"{name}-{number}" for number in (1, 2, 3)]
        differ = len({text(ran, seed) for seed in seeds}) > 1
        assert differ == (name != "unseeded"), ran
        is_named = name not in ("unseeded", "entropy")  # Nothing tells Python's draw from those with which it starts.
        assert all(told[seed]["verdict"] == "passed" if is_named else "put {seed} in" in told[seed]["reason"] for seed in seeds)


THREADS = """
#include <pthread.h>
#include <stdlib.h>
void* count(void* steps) { for (volatile long i = 0; i < (long)steps; ++i) {} return 0; }
int main(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, 0, count, (void*)atol(argv[1]));
  count((void*)atol(argv[2]));
  return pthread_join(thread, 0);
}
"""


def test_any_command_with_seeds_passes_only_if_its_seed_reached_it(tine, folder):
    subprocess.run(["gcc", "-O1", "-static", "-xc", "-", "-o", folder / "threads"], input=THREADS, text=True, check=True)
    spin = "i=0; while [ $i -lt 3000 ]; do i=$((i+1)); done"
    reached = {"word": "echo {seed}", "device": "od -N4 /dev/urandom", "uuid": "cat /proc/sys/kernel/random/uuid",
               "race": "./threads 1000000 1000000"}
    unreached = {"plain": "echo same", "clock": ": >f; stat -c %y f", "zeros": "od -N4 /dev/zero", "allocates": "ls -R . | cat",
                 "processes": f"({spin}) & {spin}; wait", "joined": "./threads 1000000 0"}
    tests = {name: {"command": command, "seeds": [11, 12, 13]} for name, command in (reached | unreached).items()}
    ran = run_list(tine, folder, tests | {"once": {"command": "echo same"}})
    told = by_name(tine, ran.result["run"])
    assert {name.split("-")[0] for name in told if told[name]["verdict"] != "passed"} == set(unreached), ran
    assert all("put {seed} in" in told[f"{name}-{seed}"]["reason"] for name in unreached for seed in (11, 12, 13))


def draw_script(draw):
    def step():
        word, name = draw.choice(["fine", "PASSED", "MISMATCH", "x" * 70_000]), draw.choice(["a", "sim.log", "old", "d/e"])
        return draw.choice([f"echo {word}", f"echo {word} >&2", f"echo {word} >{name}", f"echo {word} >>{name}", f"rm -f {name}",
                            f"cat {name}", f"cat old | cat >{name}2", "echo PASSED", f"[ -e {name} ] || exit 3"])

    return ["mkdir d", *(step() for _ in range(draw.randrange(1, 9)))]


def run_natively(script, folder):
    shutil.copytree(script.parent, folder)
    done = subprocess.run(["sh", script.name], cwd=folder, capture_output=True, env={"PATH": "/usr/bin"})
    written = [file for file in folder.rglob("*") if file.is_file() and file.stat().st_mtime > 1e9]
    files = {str(file.relative_to(folder)): file.read_bytes() for file in written}
    said = done.stdout + done.stderr
    verdict = "passed" if done.returncode == 0 and b"PASSED" in said and b"MISMATCH" not in said else "failed"
    return verdict, files | {"stdout.log": done.stdout, "stderr.log": done.stderr}


@pytest.mark.parametrize("seed", range(3))
def test_random_scripts_have_the_verdicts_text_and_files_of_linux(seed, tine, folder, tmp_path):
    draw, names = random.Random(seed), [f"t{number}" for number in range(30)]
    (folder / "old").write_text("from before\n")
    for name in names:
        (folder / name).write_text("\n".join(draw_script(draw)) + "\n")
    listed = write_list(folder, {name: [name] for name in names}, image=str(shell_image()), command=["sh"], fail="MISMATCH",
                        **{"pass": "PASSED"})
    for file in folder.iterdir():
        os.utime(file, (1e9, 1e9))
    ran = tine.run("--tests", listed)
    judged = verdicts(tine, ran.result["run"])
    assert set(judged.values()) == {"passed", "failed"}
    for name in names:
        files = {path.removeprefix(f"{name}/"): contents for path, contents in ran.files.items() if path.startswith(f"{name}/")}
        assert (judged[name], files) == run_natively(folder / name, tmp_path / name), (folder / name).read_text()[:2000]


ERRORS = ["ERROR: tb.v:12: got 3", "count=3 ERROR: ../my rtl/tb.sv:7: ", "FATAL: tb.v:1:", "tb.vhd:12:5:@10ns:(assertion error): bad",
          "tb.vhd:3:1:@0ms:(report failure): x", "tb.vhd:3:1:@1500ps:(report error): x", "%Error: tb.sv:3: wrong",
          "    ** test_acc.adds   FAIL   100.00   0.01   9000.12  **", "** TESTS=12 PASS=2 FAIL=10 SKIP=0   1.0  0.1  9.0 **",
          "** test_acc.adds  \x1b[31m FAIL \x1b[0m  100.00   0.01   9000.12  **",
          "ERROR: /runs/01-09T03:00:00/rtl/tb.sv:7: bad", "FST Error: tb.v:2: Unable to open a/b.fst for output.",
          "ERROR: $urandom_range requires one or two arguments.", "ERROR:tb.v:2: $sformatf requires at least one argument."]
NO_ERRORS = ["WARNING: tb.v:12: odd", "ERROR: at 12:30:45: none", "tb.vhd:12:5:@10ns:(assertion warning): odd", "errors: 0",
             "tb.vhd:12:5:@10ns:(report note): (assertion error)", "** TESTS=3 PASS=3 FAIL=0 SKIP=0   1.0  0.1  9.0 **",
             "** test_FAIL   PASS   100.00   0.01   9000.12  **", "ERROR: http://localhost.test:80: retrying", "ERROR:model.py:12: odd",
             "VCD warning: tb.v:2: $dumpvars ignored", "SORRY: no waves", "0.00ns INFO  cocotb.tb  Simulator shut down prematurely"]


def test_other_simulators_errors_fail_a_command_that_exits_with_0(tine, folder):
    lines = {f"t{number}": line for number, line in enumerate(ERRORS + NO_ERRORS)}
    ran = run_list(tine, folder, {name: [line] for name, line in lines.items()}, command="printf '%s\\n'")
    assert [lines[name] for name, verdict in verdicts(tine, ran.result["run"]).items() if verdict != "passed"] == ERRORS


def test_a_bench_and_a_command_share_a_list(tine, folder, compile_program):
    tests = {"bench": ["say=ERROR: tb.v:1: only words"], "command": {"command": "echo hello"}, "bench2": ["say=again"]}
    ran = run_list(tine, folder, tests, "--slots", 1, compile_program(SUBJECT))
    assert ran.code == 0 and (text(ran, "command"), text(ran, "bench2")) == ("hello\n", "again\n"), ran


def test_hangs_end_and_replay_without_the_users_files(tine, folder, tmp_path):
    shutil.copy(shell_image(), folder / "tools.img")
    hang = "echo begun; while :; do echo >>progress; done"
    tests = {"late": {"command": hang, "timeout": 0.3}, "spins": {"command": "while :; do :; done", "timeout": 0.3},
             "counted": {"command": hang, "max_ticks": 1_000_000}, "quick": {"command": "true", "timeout": 600}}
    ran = run_list(tine, folder, tests, image="tools.img")
    run = ran.result["run"]
    assert verdicts(tine, run) == {"late": "timeout", "spins": "timeout", "counted": "failed", "quick": "passed"}, ran
    assert run_list(tine, folder, tests, "--input-log", run, image="tools.img").answer == ran.answer
    tine.check("export", run, tmp_path / "export")
    shutil.rmtree(folder)
    with Tine(tmp_path / "elsewhere") as elsewhere:
        assert elsewhere("replay", elsewhere.check("import", tmp_path / "export").strip()).code == 0


def test_a_second_run_into_the_lists_folder_has_the_same_answer(tine, folder):
    write_list(folder, {"t": {"seeds": 2}}, image=str(shell_image()), command="ls -A; od -N8 /dev/urandom; : >f; stat -c %y f")
    for name in ("first", "second"):
        tine.check("run", "--tests", "tests.toml", "--seed", 3, "--out", name, "--result", "result.json", cwd=folder,
                   env={"TINE_HOME": str(folder / "home")})
    first, second, other = ((folder / name / "stdout.log").read_text() for name in ("first/t-1", "second/t-1", "second/t-2"))
    assert first == second != other and first.startswith("tests.toml\n0000000 ")


def test_a_clusters_keys_are_never_packed(tine, folder):
    (folder / "farm/credentials").mkdir(parents=True)
    (folder / "farm/cluster.toml").touch()
    assert text(run_list(tine, folder, {"t": {}}, command="ls -A"), "t") == "tests.toml\n"


def test_a_failure_names_what_the_images_lack(tine, folder):
    ran = run_list(tine, folder, {"lacks": {"command": "cat /opt/pdk/cells.v"}, "absent": {"command": ["xrun"]}})
    assert ran.code == 1 and "/opt/pdk/cells.v" in " ".join(warning["text"] for warning in ran.result["warnings"]), ran
    assert "xrun" in by_name(tine, ran.result["run"])["absent"]["reason"]


@pytest.mark.parametrize("keys, words", [
    ({"command": []}, "'command' needs"), ({"command": " "}, "'command' needs"), ({"command": 3}, "'command' needs"),
    ({"cpus": 0}, "'cpus' needs"), ({"outputs": ["/tmp/x"]}, "is not a name"), ({"max_time": 5}, "'max_time' is for a bench"),
    ({"clock": "tb.clk"}, "'clock' is for a bench"), ({"branch_at": 5}, "'branch_at' is for a bench"),
    ({"image": "missing.img"}, "missing.img: No such file"), ({"image": "tests.toml"}, "tests.toml is not an image"),
    ({"image": "cut.img"}, "cut.img "), ({"image": ["."] * 40}, "at most 31"),
    ({"command": "true # why", "args": ["+seed=1"]}, "comment"),
    ({"command": "cat <<END\ncont\nEND\n", "args": ["+seed={seed}"]}, "here-document"),
    ({"command": "cat <<- 'END'\n\tcont\n\tEND", "args": ["+seed={seed}"]}, "here-document"),
])
def test_a_bad_key_or_image_is_refused_before_anything_runs(keys, words, tine, folder):
    (folder / "cut.img").write_bytes(shell_image().read_bytes()[:65536])
    refused = run_list(tine, folder, {"t": {}}, **{"command": "true"} | keys)
    assert refused.code == 2 and words in refused.stderr and "tests.toml:" in refused.stderr, refused
    assert tine.check("ls", "--json") == "[]\n"


def test_a_program_is_needed_just_if_some_test_runs_it(tine, folder, compile_program):
    refused = run_list(tine, folder, {"command": {"command": "true"}, "bench": {}})
    assert refused.code == 2 and "no 'command'" in refused.stderr, refused
    refused = run_list(tine, folder, {"command": {"command": "true"}}, compile_program(SUBJECT))
    assert refused.code == 2 and "no test would run" in refused.stderr, refused
    refused = run_list(tine, folder, {"bench": {}}, compile_program(SUBJECT))
    assert refused.code == 2 and "'image' is for" in refused.stderr, refused


@pytest.mark.parametrize("words", [["peek", "--end", "tb.clk"], ["blame", "--end", "tb.clk"], ["wave", "-o", "w.fst"]])
def test_looking_inside_a_command_is_refused_by_name(words, tine, folder):
    run = run_list(tine, folder, {"t": {}}, command="exit 1").result["run"]
    refused = tine(words[0], run, "--task", "t", *words[1:], cwd=folder)
    assert refused.code == 2 and "is a command" in refused.stderr, refused


def test_reports_offer_gdb_for_a_command_as_for_a_bench(tine, folder, compile_program, tmp_path):
    def get(path):
        with urlopen(f"{address}/api/{path}") as reply:
            return json.load(reply)

    ran = run_list(tine, folder, {"command": {"command": "exit 1"}, "bench": ["exit=1"]}, "--junit", tmp_path / "junit.xml",
                   compile_program(SUBJECT))
    run, junit = ran.result["run"], (tmp_path / "junit.xml").read_text()
    assert f"tine debug {run} --task command" in junit and f"tine debug {run} --task bench" in junit
    (listed,) = json.loads(tine.check("ls", "--json"))
    assert listed["first_error"]["replay"] and listed["first_error"]["debug"] == f"tine debug {run} --task 0.0 --end", listed

    page = tine.start("dashboard", env={"BROWSER": "true"})
    address = wait_until(lambda: page.text_so_far().strip().rstrip("/"), "the address is printed")
    assert ["debug" in get(f"test/{run}/{task}")["verbs"] for task in ("0.0", "0.1")] == [True, True]


def test_a_list_has_one_answer_on_any_nodes(tine, folder):
    tests = {"t": {"command": "od -N8 /dev/urandom | cat >drawn; cat drawn", "seeds": 12, "timeout": 600}}
    alone = run_list(tine, folder, tests, "--seed", 1, "--slots", 1)
    assert alone.code == 0 and len({text(alone, f"t-{number + 1}") for number in range(12)}) == 12, alone
    assert run_list(tine, folder, tests, "--seed", 1, "--nodes", 3, "--slots", 1).answer == alone.answer


def test_the_example_finds_its_bug_with_the_seeds_that_icarus_does(tine, tmp_path):
    example = shutil.copytree(REPO / "examples/icarus", tmp_path / "icarus", ignore=shutil.ignore_patterns("*.img", "results"))
    shutil.copy(image_of("iverilog", "vvp", paths=("/usr/lib/x86_64-linux-gnu/ivl",)), example / "tools.img")
    ran = tine.run("--tests", example / "tests.toml", "--seed", 1)
    subprocess.run(["iverilog", "-g2012", "-o", tmp_path / "sim.vvp", "tb.v", "fifo.v"], cwd=example, check=True)
    tests = by_name(tine, ran.result["run"])
    for name in set(tests) - {"short"}:
        native = subprocess.check_output(["vvp", "-n", tmp_path / "sim.vvp", f"+seed={tests[name]['seed']}"], text=True)
        assert (text(ran, name), tests[name]["verdict"]) == (native, "failed" if "ERROR" in native else "passed")
    assert tests["short"]["verdict"] == "passed" and ran.stderr.count("failed: ERROR: tb.v:25: pop gave") == 1, ran
