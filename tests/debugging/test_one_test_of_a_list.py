"""One test of a list can be read, replayed and debugged, on a host that has only the run's export."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import Tine
from harness.debugger import assert_in_order, gdb
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until


@pytest.fixture
def run(tine, tmp_path, compile_program):
    """It was made elsewhere, from files that are gone."""
    (tmp_path / "image").write_text("loaded\n")
    tests = {
        "first": ["say=one"],
        "crashes": {"args": ["show=program", "clock", "fork=1,say=child", "crash"], "files": {"program": "image"}},
        "hangs": {"args": ["hang"], "timeout": 0.1},
    }
    with Tine(tmp_path / "elsewhere") as other:
        made = other.run("--slots", 2, "--tests", write_list(tmp_path, tests), compile_program(SUBJECT, "-g"))
        other.check("export", made.result["run"], tmp_path / "export")
    (tmp_path / "image").unlink()
    tine.check("import", tmp_path / "export")
    assert tine.wait(made.result["run"]).files == made.files
    return made.result["run"]


def test_logs_has_each_tests_text(tine, run):
    files = tine.wait(run).files
    one = tine("logs", run, "--task", "crashes")
    assert (one.stdout.encode(), one.stderr) == (files["crashes/stdout.log"], "constructed\n") and one.stdout.startswith("loaded\n")
    assert tine.check("logs", run).encode() == b"".join(files[f"{name}/stdout.log"] for name in by_name(tine, run))
    assert "give --task 0.1" in tine("logs", run, "--task", "0.1.0").stderr


def test_each_test_replays(tine, run):
    for task in ["0", "first", "crashes", "hangs"]:
        tine.check("replay", run, "--task", task, "--slots", 2)
    child = tine("replay", run, "--task", "0.1.0", "--slots", 2)  # Its text is only a part of its test's log.
    assert child.code == 2 and "1 step matches" in child.stderr and "not compared: text" in child.stderr, child


def test_gdb_starts_a_test_at_main_and_stops_where_it_ended(tine, run):
    text = gdb(tine, run, "crashes", "print argv[1]", "continue", "backtrace")
    assert_in_order(text, "main (", '"show=program"', "loaded", "SIGSEGV", "Obey")
    last_line = tine.check("logs", run, "--task", "hangs").splitlines()[-1]
    text = gdb(tine, run, "hangs", "continue", "backtrace", "continue")
    assert_in_order(text, "SIGXCPU", "CountForEver")
    # Without gdb's own words, which would part that line if the task's buffer filled within it.
    quietly = ["set logging file /dev/null", "set logging redirect on", "set logging enabled on", "set suppress-cli-notifications on"]
    assert last_line in gdb(tine, run, "hangs", *quietly, "continue", "backtrace", "continue")
    assert "ObeyInChildren" in gdb(tine, run, "0.1.0", "backtrace")


def await_verdicts(service, run, **wanted):
    wait_until(lambda: wanted.items() <= verdicts(service, run).items(), f"the verdicts are {wanted}")


def text_of(service, run, name):
    outcome = service("logs", run, "--task", name)
    assert outcome.code == 0, outcome
    return outcome.stdout, outcome.stderr


def assert_is_final(service, run, shown):
    service.check("cancel", run)
    files = service.wait(run).files
    assert shown == {name: (files[f"{name}/stdout.log"].decode(), files[f"{name}/stderr.log"].decode()) for name in shown}


@pytest.mark.parametrize("nodes", [None, 3])
@pytest.mark.parametrize("joined", [True, False])
def test_an_ended_tests_text_can_be_read_while_others_run(nodes, joined, tine, start_cluster, tmp_path, compile_program):
    service = start_cluster(nodes, "--slots", 1) if nodes else tine
    ended = {
        "passes": ["say=one"],
        "crashes": ["clock", "fork=2,say=child", "warn=two", "crash"],
        "long": ["clock", "flood=3"],
        "late": {"args": ["say=started", "hang"], "timeout": 0.1},
    }
    tests = write_list(tmp_path, {**ended, "holds": ["hang"]} if joined else {"holds": ["hang"], **ended})
    running = service.start_run(*([] if nodes else ["--slots", 2]), "--tests", tests, compile_program(SUBJECT))
    run = wait_until(running.run_id, "the run is accepted")
    await_verdicts(service, run, passes="passed", crashes="failed", long="passed", late="timeout", holds="running")

    with ThreadPoolExecutor() as pool:
        shown = dict(zip(ended, pool.map(lambda name: text_of(service, run, name), ended)))
    assert shown["passes"] == text_of(service, run, "passes") == ("one\n", "constructed\ndestroyed\n")
    assert shown["crashes"][0].endswith("child\nchild\n")
    wait_until(lambda: text_of(service, run, "holds")[1] == "constructed\n", "the running test's text is shown")
    refused = service("logs", run, "--task", "0.5")
    assert (refused.code, refused.stdout) == (2, "") and "has no test 0.5" in refused.stderr, refused
    assert_is_final(service, run, shown)


@pytest.mark.parametrize("victim", ["lead", "other"])
def test_the_text_that_was_shown_outlives_a_node(victim, start_cluster, tmp_path, compile_program):
    cluster = start_cluster(4, "--slots", 1)
    names = [f"t{number}" for number in range(8)]
    tests = {"holds": ["hang"], **{name: ["clock", "spin=100000000"] for name in names}}
    run = cluster.submit("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    await_verdicts(cluster, run, **dict.fromkeys(names, "passed"))
    before = {name: text_of(cluster, run, name) for name in names[:4]}
    lead = cluster.lead_of(run)
    cluster.destroy(lead if victim == "lead" else next(node["id"] for node in cluster.nodes() if node["id"] != lead))

    for name in names:
        wait_until(lambda: cluster("logs", run, "--task", name).code == 0, f"{name} can be read")
    after = {name: text_of(cluster, run, name) for name in names}
    assert before.items() <= after.items()
    assert_is_final(cluster, run, after)
