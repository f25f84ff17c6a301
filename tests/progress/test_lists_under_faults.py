"""A list of tests has one answer whatever nodes are lost, and an aborted one keeps the tests that had ended."""

import json
from urllib.request import urlopen

import pytest

from harness.listed import SUBJECT, by_name, write_list
from harness.processes import wait_until


@pytest.mark.parametrize("victim", ["lead", "other"])
def test_a_list_survives_the_loss_of_a_node(victim, start_cluster, tmp_path, compile_program):
    cluster = start_cluster(4, "--slots", 1)
    tests = {"first": []}
    for number in range(70):  # With so many files, they are kept in groups.
        (tmp_path / f"file{number}").write_text(f"{number}\n")
        tests[f"t{number}"] = {"args": ["show=own", "clock", "spin=150000000", "write=sig,done"], "files": {"own": f"file{number}"}}
        if number % 10 == 0:
            tests[f"hangs{number}"] = {"args": ["hang"], "timeout": 0.5}
    run = cluster.submit("--tests", write_list(tmp_path, tests, timeout=900), compile_program(SUBJECT))
    wait_until(lambda: by_name(cluster, run).get("first", {}).get("verdict") == "passed", "the first test has passed")
    lead = cluster.lead_of(run)
    cluster.destroy(lead if victim == "lead" else next(node["id"] for node in cluster.nodes() if node["id"] != lead))

    outcome = cluster.wait(run)
    assert outcome.result["acknowledged"], outcome
    verdicts = {name: test["verdict"] for name, test in by_name(cluster, run).items()}
    assert verdicts == {name: "timeout" if name.startswith("hangs") else "passed" for name in tests}
    for number in range(70):
        assert outcome.files[f"t{number}/stdout.log"].startswith(b"%d\n" % number) and outcome.files[f"t{number}/sig"] == b"done"
    cluster.check("replay", run)


@pytest.mark.parametrize("nodes", [None, 3])
def test_a_cancelled_list_keeps_the_tests_that_had_ended(nodes, tine, start_cluster, tmp_path, compile_program):
    service = start_cluster(nodes, "--slots", 2) if nodes else tine
    tests = {
        "joined": ["say=a"],
        "holds": ["hang"],
        "passes": ["say=b", "write=sig,c"],
        "fails": ["say=%Error: d"],
        "late": {"args": ["hang"], "timeout": 0.1},
    }
    running = service.start_run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    run = wait_until(running.run_id, "the run is accepted")
    page = service.start("dashboard", env={"BROWSER": "true"})
    address = wait_until(lambda: page.text_so_far().strip().rstrip("/"), "the address is printed")

    def count_ended():
        try:
            with urlopen(f"{address}/api/run/{run}") as reply:
                return (json.load(reply).get("progress") or {}).get("done")
        except OSError:
            return None

    wait_until(lambda: count_ended() == len(tests) - 1, "all tests but one have ended")
    service.check("cancel", run)
    outcome = service.wait(run)
    assert outcome.result["status"] == "aborted"
    assert [test["verdict"] for test in by_name(service, run).values()] == ["passed", "unfinished", "passed", "failed", "timeout"]
    assert by_name(service, run)["fails"]["reason"].startswith("%Error: d")
    assert (outcome.files["joined/stdout.log"], outcome.files["passes/sig"]) == (b"a\n", b"c")
    assert service.check("logs", run, "--task", "passes") == "b\n"


def test_one_surviving_holder_reports_a_list(start_cluster, tmp_path, compile_program):
    """Each list has holders of its own, so of these runs some have results on a node that was not given the list."""
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    program = compile_program('#include <cstdio>\nint main(int count, char**) { std::puts("text"); return count - 1; }')
    outcomes = [cluster.run("--tests", write_list(tmp_path, {"passes": [], f"fails{number}": ["x"]}), program) for number in range(8)]
    nodes = [node["id"] for node in cluster.nodes()]
    survivor = max(nodes, key=lambda node: sum(node in outcome.result["replicas"] for outcome in outcomes))
    for node in set(nodes) - {survivor}:
        cluster.kill(node)
    for before in (outcome for outcome in outcomes if survivor in outcome.result["replicas"]):
        after = cluster.wait(before.result["run"])
        assert (after.code, after.answer) == (1, before.answer) and "1 passed, 1 failed" in after.stderr, after
        assert after.files["passes/stdout.log"] == b"text\n"
