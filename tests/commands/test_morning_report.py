"""`tine ls`, and the comforts of a terminal."""

import contextlib
import json
import os
import pty
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.cluster import Cluster


@pytest.fixture(scope="module")
def bugs(compile_program):
    return compile_program(Path(__file__).parents[1] / "cli/bugs.cc")


@pytest.fixture(params=["standalone", "cluster"])
def anywhere(request, tine, start_cluster):
    return tine if request.param == "standalone" else start_cluster(3)


def run(tine, program, *arguments):
    return tine.wait(tine.submit(program, "--", *arguments)).result["run"]


def test_one_bug_is_one_group_with_the_command_that_replays_each_run(anywhere, bugs):
    mismatches = {run(anywhere, bugs, "mismatch", test): test for test in (3, 5)}
    thrown, raced = run(anywhere, bugs, "throw", 7, "no \033[2Jgrant"), run(anywhere, bugs, "race", 2)
    run(anywhere, bugs, "none", 0)

    table, totals, *groups = anywhere.check("ls").split("\n\n")
    assert len(table.splitlines()) == 6 and totals == "5 runs: 1 ok, 3 failed, 1 conflict"
    assert [group.split(":")[0] for group in groups] == ["2 failed", "1 failed", "1 conflict"]
    assert "x3 is 0x20369cd at cycle 1003" in groups[0] and "no  [2Jgrant" in groups[1] and "hits" in groups[2]
    commands = [shlex.split(line, comments=True) for group in groups for line in group.splitlines()[1:]]
    assert commands == [
        *(["tine", "replay", failed, "--task", f"0.{test}"] for failed, test in [*mismatches.items(), (thrown, 7)]),
        ["tine", "replay", raced],
    ]
    for command in commands:
        anywhere.check(*command[1:])

    listed = json.loads(anywhere.check("ls", "--failed", "--json"))
    assert [entry["failed_tasks"] for entry in listed] == [5, 3, 1, 0]
    assert listed[0]["first_error"]["signature"] == listed[1]["first_error"]["signature"]
    assert listed[3]["first_error"]["debug"] == f"tine debug {raced} --task 0.3"


def test_ls_chooses_by_age_and_by_user(tine, bugs):
    made = run(tine, bugs, "none", 0)
    user = json.loads(tine.check("ls", "--json"))[0]["user"]
    assert made in tine.check("ls", "--since", "1h", "--user", user)
    assert made not in tine.check("ls", "--since", "0s") + tine.check("ls", "--user", "somebody-else")
    assert tine("ls", "--since", "yesterday").code == 2


def test_an_imported_run_keeps_its_first_error(tine, start_cluster, bugs, tmp_path):
    tine.check("export", run(tine, bugs, "mismatch", 4), tmp_path / "export")
    cluster = start_cluster(1)
    cluster.check("import", tmp_path / "export")
    assert json.loads(cluster.check("ls", "--json"))[0]["first_error"]["task"] == "0.4"


def test_colour_is_only_for_a_terminal_that_wants_it(tine, bugs):
    def on_terminal(**env):
        ours, theirs = pty.openpty()
        subprocess.run([TINE, "ls"], stdout=theirs, env=tine.env | {"TERM": "xterm", "NO_COLOR": ""} | env, check=True)
        os.close(theirs)
        text = b""
        # One read may give only a part. The end of a terminal is an error.
        with open(ours, "rb", buffering=0) as terminal, contextlib.suppress(OSError):
            while more := terminal.read(1 << 16):
                text += more
        assert b"failed" in text
        return text

    run(tine, bugs, "mismatch", 4)
    assert b"\033[31mfailed" in on_terminal()
    assert b"\033" not in on_terminal(NO_COLOR="1") + on_terminal(TERM="dumb") + tine.check("ls").encode()


def test_bash_completes_commands_flags_and_runs(tine, bugs):
    def offers(line):
        script = f"""source <({TINE} completion bash)
                     COMP_WORDS=({TINE} {line}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
                     $(complete -p tine | sed 's/.*-F //; s/ .*//'); echo "${{COMPREPLY[@]}}" """
        return subprocess.run(["bash", "-c", script], env=tine.env, capture_output=True, text=True).stdout.split()

    made = run(tine, bugs, "none", 0)
    assert sorted(offers("''")) == sorted(re.findall(r"^  ([a-z+]+) ", tine.check("--help"), re.MULTILINE))
    assert offers("cluster st") == ["status"]
    assert offers("ls --s") == ["--since"]
    for line in (f"wait {made[:2]}", "steps --json ''", "logs --task 0.1 ''", "run --input-log ''", f"diff {made} ''"):
        assert offers(line) == [made], line
    for line in ("run ''", "wait --out ''", f"export {made} ''", "run prog -- --s"):
        assert offers(line) == [], line


def test_a_node_can_log_in_json(tmp_path, bugs):
    with Cluster(tmp_path) as cluster:
        cluster.env["TINE_LOG_FORMAT"] = "json"
        made = run(cluster.up(1), bugs, "none", 0)
        entries = [json.loads(line) for line in cluster.node_logs().splitlines()]
    claim = next(entry for entry in entries if entry.get("run") == made)
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z", claim.pop("time"))
    assert claim == {"level": "info", "node": "n0", "run": made, "message": "leading it in epoch 1"}


def test_verilators_errors_are_grouped_by_their_assertions(tine, compile_program):
    program = compile_program(r"""#include <tine/tine.h>
    #include <cstdio>
    #include <cstdlib>
    int main(int, char** argv) {
      tine::fork([&] { std::printf("reset\n%s%%Error: top.v:9: Verilog $stop\nAborting...\n", argv[1]), std::abort(); }).join();
    }""")
    said = {"": "%Error: top.v:9: Verilog $stop", "[5] %Error: top.v:4: fifo overflow\n": "%Error: top.v:4: fifo overflow"}
    for message in said:
        assert tine.run(program, "--", message).code == 1
    report = tine.check("ls")
    assert all(f"1 failed: abort was called, for {error}\n" in report for error in said.values()), report
