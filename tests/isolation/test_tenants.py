"""However a task or a run ends, the next finds none of its bytes, and has the answer of a fresh node. See journal/kept-memory.md."""

import subprocess
from pathlib import Path

from harness.build import compile_tool
from harness.images import image_of
from harness.listed import verdicts, write_list
from harness.processes import memory_bytes, sampling, wait_until
from harness.users import add_user

SOURCE = Path(__file__).with_name("tenants.cc")
MIB = 36  # Enough for slabs.
BUDGET_MIB = 512


def printed_by_plain_build(*arguments):
    return subprocess.run([compile_tool(SOURCE), *map(str, arguments)], capture_output=True, text=True, check=True).stdout


def test_listed_tests_find_nothing_of_those_that_were_stopped_while_writing(tine, compile_program):
    plain, folder = compile_tool(SOURCE), tine.new_folder()
    tests = {
        "timed_out": {"args": ["1", str(MIB), "endless"], "timeout": 2},
        "first": ["2", str(MIB)],
        "crashed": ["3", str(MIB), "crash"],
        "command": {"command": [str(plain), "4", "2"], "image": [str(image_of(str(plain)))]},
        "second": ["5", str(MIB)],
    }
    outcome = tine.run("--slots", 1, "--memory", "2G", "--tests", write_list(folder, tests), compile_program(SOURCE))
    run = outcome.result["run"]
    assert [name for name, verdict in verdicts(tine, run).items() if verdict == "passed"] == ["first", "command", "second"], outcome
    for name, arguments in {"first": (2, MIB), "command": (4, 2), "second": (5, MIB)}.items():
        assert tine.check("logs", run, "--task", name) == printed_by_plain_build(*arguments), name


def test_a_run_finds_nothing_of_another_user_s_that_ended_while_writing(tine, start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 2, "--memory", f"{BUDGET_MIB}M"), compile_program(SOURCE)
    alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")

    def check_side_by_side(*jobs):
        started = [bob.start_run(program, "--", *job, "uninitialised") for job in jobs]
        for job, running in zip(jobs, started, strict=True):
            fresh = tine.run("--slots", 1, "--memory", "128M", program, "--", *job, "uninitialised")  # It has no slabs.
            assert fresh.code == 0 and running.wait().answer == fresh.answer, job

    pid = cluster.node("n0")["pid"]
    with sampling(lambda: memory_bytes(pid)) as samples:
        endless = alice.start_run(program, "--", 6, MIB, "endless")
        wait_until(lambda: "writing" in endless.text_so_far(), "alice's run is writing")
        alice.check("cancel", endless.run_id())
        assert endless.wait().result["status"] == "aborted"
        check_side_by_side((7, MIB))
        assert alice.run(program, "--", 8, MIB, "crash").result["status"] == "failed"
        check_side_by_side((9, 2), (10, MIB))
    assert max(samples) <= BUDGET_MIB << 20
