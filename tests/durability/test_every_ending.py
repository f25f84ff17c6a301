"""L3001 to L3003, W3127: however a run or a test is stopped, it keeps what it had flushed, whether or not anybody had read that."""

import json
import os
import signal
from pathlib import Path

import pytest

from harness.disks import can_mount, fill
from harness.images import shell_image
from harness.listed import SUBJECT, by_name, write_list
from harness.live import FOR_EVER, await_text, await_verdicts, hung_command
from harness.processes import descendants, send_signal, wait_until

WRITER = Path(__file__).resolve().parents[1] / "lists/long_writer.cc"
LINES, WAVE_BYTES = 200_000, 9_000_000
needs_disks = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")


def text_of(lines):
    return b"".join(b"retired %08d: and the rest of a line of an ordinary trace\n" % line for line in range(lines))


def await_done(service, run, name):
    """It reads none of the test's text."""
    wait_until(lambda: service("logs", run, "--task", name, "--file", "done.log").stdout == "done\n", f"{name} has written all")


def disk_of(node):
    return Path(f"/proc/{node['pid']}/root{node['data_dir']}")


@pytest.fixture(params=["alone", pytest.param("cluster", marks=pytest.mark.cluster)])
def service(request, tine, start_cluster):
    return tine if request.param == "alone" else start_cluster(3, "--slots", 1)


def test_an_abort_keeps_long_logs_and_waveforms_that_nobody_had_read(service, compile_program, tmp_path):
    command = {"command": f"printf %010000000d 1 > wave.vcd; echo done; {FOR_EVER}", "image": [str(shell_image())]}
    tests = write_list(tmp_path, {"bench": [str(LINES), str(WAVE_BYTES)], "command": command})
    run = service.submit("--tests", tests, compile_program(WRITER))
    try:
        await_done(service, run, "bench")
        await_text(service, run, "command")
    finally:
        service.check("cancel", run)
    files = service.wait(run).files
    assert (len(files["bench/stdout.log"]), len(files["bench/wave.vcd"])) == (len(text_of(LINES)), WAVE_BYTES)
    assert files["bench/stdout.log"] == text_of(LINES) and len(files["command/wave.vcd"]) == 10_000_000


def test_a_cancelled_test_keeps_all_of_a_long_log_that_was_shown(service, compile_program, tmp_path):
    run = service.submit("--tests", write_list(tmp_path, {"long": [str(LINES), "0"]}), compile_program(WRITER))
    try:
        await_done(service, run, "long")
        shown = service.check("logs", run, "--task", "long")
    finally:
        service.check("cancel", run, "--task", "long")
    assert service.wait(run).files["long/stdout.log"] == shown.encode() == text_of(LINES)
    service.check("replay", run)


def test_a_cancelled_test_keeps_a_long_log_that_nobody_had_read(tine, compile_program, tmp_path):
    run = tine.submit("--tests", write_list(tmp_path, {"long": [str(LINES), "0"]}), compile_program(WRITER))
    try:
        await_done(tine, run, "long")
    finally:
        tine.check("cancel", run, "--task", "long")
    assert len(tine.wait(run).files["long/stdout.log"]) == len(text_of(LINES))


def test_a_long_log_that_was_shown_outlasts_the_runs_process(tine, compile_program, tmp_path):
    running = tine.start_run("--tests", write_list(tmp_path, {"long": [str(LINES), "0"]}), compile_program(WRITER))
    run = wait_until(running.run_id, "the run is accepted")
    await_done(tine, run, "long")
    shown = tine.check("logs", run, "--task", "long")
    running.kill()
    assert tine.wait(run).files["long/stdout.log"] == shown.encode() == text_of(LINES)


@pytest.mark.cluster
def test_a_long_log_that_was_shown_outlasts_every_node(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.submit("--tests", write_list(tmp_path, {"long": [str(LINES), "0"]}), compile_program(WRITER))
    await_done(cluster, run, "long")
    shown = cluster.check("logs", run, "--task", "long")
    cluster.down()
    wait_until(lambda up=cluster.up(3): up("cancel", run).code == 0, "it is cancelled")
    assert cluster.wait(run).files["long/stdout.log"] == shown.encode() == text_of(LINES)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_signal_to_every_process_leaves_the_running_tests_their_files(number, tine, compile_program, tmp_path):
    """As Slurm and systemd send it. A warning comes first."""
    tests = write_list(tmp_path, {"bench": ["5", "0"], "command": hung_command()})
    running = tine.start_run("--slots", 2, "--tests", tests, compile_program(WRITER))
    run = wait_until(running.run_id, "the run is accepted")
    await_done(tine, run, "bench")
    await_text(tine, run, "command")
    for each in signal.SIGUSR2, number:
        for pid in [*descendants(running.pid), running.pid]:
            send_signal(pid, each)
    ended = running.wait()
    assert (ended.files["bench/stdout.log"], ended.files["command/sim.log"]) == (text_of(5), b"logged\n")


def submit_hung_tests(cluster, program, tmp_path):
    """One on each node. Nothing of them is read, so the run has saved no progress."""
    tests = {f"t{i}": ["5", "0"] for i in range(len(cluster.nodes()))}
    run = cluster.submit("--tests", write_list(tmp_path, tests), program)
    await_printed(cluster, run, tests)
    return run


def await_printed(cluster, run, tests):
    def has_printed(name):  # That file is made after the text, and stays empty.
        read = cluster("logs", run, "--task", name, "--file", "wave.vcd")
        return (read.code, read.stderr) == (0, "")

    wait_until(lambda: all(map(has_printed, tests)), "all have printed")


def count_kept(cluster, run):
    return sum(contents == text_of(5) for contents in cluster.wait(run).files.values())


@pytest.mark.cluster
def test_a_lead_that_takes_a_run_over_to_abort_it_keeps_the_running_tests(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(4, "--slots", 1)
    run = submit_hung_tests(cluster, compile_program(WRITER), tmp_path)
    lead = cluster.node(cluster.lead_of(run))["pid"]
    os.kill(lead, signal.SIGSTOP)
    try:
        wait_until(lambda: cluster("cancel", run).code == 0, "it is cancelled")
        assert count_kept(cluster, run) >= 3
    finally:
        os.kill(lead, signal.SIGCONT)


@needs_disks
@pytest.mark.cluster
@pytest.mark.parametrize("small_disks", [4], indirect=True)
def test_a_full_lead_hands_its_running_tests_over(small_disks, compile_program, tmp_path):
    cluster = small_disks
    run = submit_hung_tests(cluster, compile_program(WRITER), tmp_path)
    filler = fill(disk_of(cluster.node(cluster.lead_of(run))))
    wait_until(lambda: cluster("cancel", run).code == 0, "it is cancelled")
    filler.unlink()
    assert count_kept(cluster, run) == 4


@needs_disks
@pytest.mark.cluster
def test_an_abort_waits_for_room_for_every_copy(small_disks, compile_program, tmp_path):
    cluster = small_disks
    run = cluster.submit("--tests", write_list(tmp_path, {"good": ["say=hello"], "hung": ["hang"]}), compile_program(SUBJECT))
    await_verdicts(cluster, run, good="passed")
    lead = cluster.lead_of(run)
    fillers = [fill(disk_of(node)) for node in cluster.nodes() if node["id"] != lead]
    cancelling = cluster.start("cancel", run)
    wait_until(lambda: "room on enough disks to record" in cluster.node_logs() or cancelling.process.poll() == 0, "it waits or ends")
    assert cancelling.process.poll() != 0
    for filler in fillers:
        filler.unlink()
    ended = cluster.wait(run)
    assert ended.files["good/stdout.log"] == b"hello\n" and len(ended.result["replicas"]) == 3, ended.result


@needs_disks
@pytest.mark.cluster
@pytest.mark.xfail(strict=True, reason="L3001: it makes do with two, so that a cancel can end a job there")
def test_an_abort_beside_one_full_disk_of_three_keeps_three_copies(small_disks, compile_program, tmp_path):
    cluster = small_disks
    run = cluster.submit("--tests", write_list(tmp_path, {"good": ["say=hello"], "hung": ["hang"]}), compile_program(SUBJECT))
    await_verdicts(cluster, run, good="passed")
    fill(disk_of(next(node for node in cluster.nodes() if node["id"] != cluster.lead_of(run))))
    assert cluster("cancel", run).code == 4 or len(cluster.wait(run).result["replicas"]) == 3


def test_an_abort_keeps_a_cancel_that_has_no_result_yet(service, compile_program, tmp_path):
    program = compile_program("#include <tine/tine.h>\nint main() { for (volatile bool boots = true; boots;) continue; tine_branch(); }")
    run = service.submit("--tests", write_list(tmp_path, {"one": [], "two": []}, branch_at="call"), program)
    try:
        cancelling = wait_until(lambda: (one := service("cancel", run, "--task", "one", "--json")).code == 0 and one, "it is cancelled")
        assert json.loads(cancelling.stdout)["cancelled"]
    finally:
        service.check("cancel", run)
    tests = by_name(service, run)
    assert tests["one"]["reason"].startswith("cancelled by ") and not tests["two"]["reason"].startswith("cancelled by "), tests
    assert json.loads(service.check("cancel", run, "--task", "one", "--json"))["cancelled"]


SAYS_AND = r"""#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
int main(int, char** argv) {
  const std::string what = argv[1];
  if (what == "own") fputs("own\n", fopen("stdout.log", "w")), fflush(nullptr);
  if (what == "map") {
    const int file = open("sim.log", O_RDWR | O_CREAT, 0666);
    if (ftruncate(file, 5) != 0) return 1;
    msync(memcpy(mmap(nullptr, 5, PROT_WRITE | PROT_READ, MAP_SHARED, file, 0), "last\n", 5), 5, MS_SYNC);
  }
  if (what == "page" || what == "unsynced") {
    const int file = open("sim.log", O_RDWR | O_CREAT, 0666);
    if (ftruncate(file, 4 * 4096) != 0) return 1;
    char* const page = (char*)mmap(nullptr, 3 * 4096, PROT_WRITE | PROT_READ, MAP_SHARED, file, 4096) + 4096;
    memcpy(page, "last\n", 5);
    if (what == "page") msync(page, 5, MS_ASYNC);
  }
  puts("done"), fflush(stdout);
  if (what == "clock") printf("at %ld\n", std::chrono::system_clock::now().time_since_epoch().count()), fflush(stdout);
  if (what == "clock") close(creat("wave.vcd", 0666));
  for (unsigned long x = 1; what == "leak";) *(volatile unsigned long*)new unsigned long = x = x * 6364136223846793005 + 1;
  for (volatile long i = 0; what != "tool" || i < 1'000'000'000;) i = i + 1;
  return system("absent");
}"""


def files_after_cancel(tine, program, tmp_path, what):
    run = tine.submit("--tests", write_list(tmp_path, {"one": [what]}), program)
    try:
        await_text(tine, run, "one")
    finally:
        tine.check("cancel", run)
    return tine.wait(run).files


def test_a_stopped_test_keeps_a_stdout_log_of_its_own(tine, compile_program, tmp_path):
    """L3546"""
    assert files_after_cancel(tine, compile_program(SAYS_AND), tmp_path, "own")["one/stdout.log.own"] == b"own\n"


def test_a_stopped_bench_keeps_what_it_had_synced_through_a_mapping(tine, compile_program, tmp_path):
    """W3547"""
    assert files_after_cancel(tine, compile_program(SAYS_AND), tmp_path, "map")["one/sim.log"] == b"last\n"


def test_a_stopped_bench_keeps_a_synced_page_from_the_middle_of_a_mapping(tine, compile_program, tmp_path):
    """W3547"""
    kept = files_after_cancel(tine, compile_program(SAYS_AND), tmp_path, "page")["one/sim.log"]
    assert kept == bytes(2 * 4096) + b"last\n".ljust(2 * 4096, b"\0")


def test_a_stopped_bench_keeps_what_it_had_stored_to_a_mapping(tine, compile_program, tmp_path):
    assert files_after_cancel(tine, compile_program(SAYS_AND), tmp_path, "unsynced")["one/sim.log"].strip(b"\0") == b"last\n"


def test_gdb_reaches_all_that_a_cancelled_test_had_printed(tine, compile_program, tmp_path):
    """L3543"""
    run = tine.submit("--tests", write_list(tmp_path, {"one": ["clock"]}), compile_program(SAYS_AND))
    try:
        wait_until(lambda: (read := tine("logs", run, "--task", "one", "--file", "wave.vcd")).code == 0 and not read.stderr, "it printed")
    finally:
        tine.check("cancel", run, "--task", "one")
    kept = tine.wait(run).files["one/stdout.log"].decode().splitlines()[-1]
    assert kept in tine("debug", run, "--task", "one", "--", "-batch", "-ex", "break creat", "-ex", "continue").stdout


def test_running_tests_keep_their_text_when_another_lacks_its_tool(tine, compile_program, tmp_path):
    """L3540"""
    tine.env["TINE_TOOLS"] = "absent"
    tests = write_list(tmp_path, {"bench": ["hang"], "command": hung_command(), "needs_tool": ["tool"]})
    ended = tine.run("--slots", 3, "--tests", tests, compile_program(SAYS_AND))
    assert "not installed" in ended.result["reason"], ended
    assert [ended.files.get(f"{name}/stdout.log") for name in ["bench", "command", "needs_tool"]] == [b"done\n"] * 3


def test_a_command_that_is_given_up_for_its_memory_keeps_its_text(tine, tmp_path):
    """L3540"""
    leaks = {"command": "echo done; x=abcdefgh; while :; do x=$x$x; done", "image": [str(shell_image())]}
    ended = tine.run("--slots", 1, "--memory", "128M", "--tests", write_list(tmp_path, {"leaks": leaks}))
    assert ended.files.get("leaks/stdout.log") == b"done\n", ended


@needs_disks
@pytest.mark.cluster
def test_a_bench_that_is_given_up_for_its_memory_keeps_its_text(cluster_on_disks, compile_program, tmp_path):
    ended = cluster_on_disks(["512m"]).run("--tests", write_list(tmp_path, {"one": ["leak"]}), compile_program(SAYS_AND))
    assert ended.files.get("one/stdout.log") == b"done\n"


@needs_disks
@pytest.mark.cluster
def test_reading_a_long_log_leaves_smaller_disks_room_for_a_cancel(cluster_on_disks, compile_program, tmp_path):
    """H3763"""
    cluster = cluster_on_disks(["2g", "384m", "384m"])
    tests = write_list(tmp_path, {"long": ["5000000", "0"]})  # 310 MB of text.
    while cluster.lead_of(run := cluster.submit("--tests", tests, compile_program(WRITER))) != "n0":
        cluster.check("cancel", run)
    await_done(cluster, run, "long")
    assert "no room" in cluster("logs", run, "--task", "long", keep_stdout=False).stderr
    wait_until(lambda: cluster("cancel", run).code == 0, "it is cancelled")


@pytest.mark.cluster
def test_a_verified_run_that_loses_its_lead_keeps_its_running_tests(start_cluster, compile_program, tmp_path):
    """L3764. Its pass is on two or three of the nodes, and the next lead may be any."""
    cluster = start_cluster(6, "--slots", 1)
    for _ in range(3):
        run = cluster.submit("--verify", "--tests", write_list(tmp_path, dict.fromkeys("ab", ["5", "0"])), compile_program(WRITER))
        await_printed(cluster, run, "ab")
        cluster.kill(lead := cluster.lead_of(run))
        wait_until(lambda run=run: cluster("cancel", run).code == 0, "it is cancelled")
        assert count_kept(cluster, run) >= 1
        cluster.restart(lead)
        wait_until(lambda: all(node["ready"] for node in cluster.nodes()), "every node is ready")
