"""Replaying what a cluster recorded, on that cluster and away from it."""

import os
import shutil
import signal

from harness import story
from harness.build import REPO
from harness.processes import wait_until


def test_a_run_recorded_under_faults_replays_on_one_node_and_on_three(start_cluster, tine, compile_program):
    cluster = start_cluster(8, "--slots", 1)
    folder, live = cluster.new_folder(), cluster.new_folder() / "live"
    program = shutil.copy(compile_program(REPO / "tests/replay/logged_rounds.cc"), folder)
    (folder / "data").write_bytes(story.INPUT)
    live.write_bytes(b"0" + bytes(range(255)))
    files = ["--input", f"data={folder / 'data'}", "--live", f"live={live}"]
    running = cluster.start_run("--trail", "64M", *files, program)
    run = wait_until(running.run_id, "the run is accepted")

    def during_round(number, fault):
        wait_until(lambda: f"round {number}" in running.text_so_far(), f"round {number} has begun")
        lead = cluster.lead_of(run)
        fault(lead, next(node["id"] for node in reversed(cluster.nodes()) if node["id"] != lead))
        with open(live, "r+") as gate:
            gate.write(str(number))

    paused = []

    def pause(_, worker):
        paused.append(cluster.node(worker)["pid"])
        os.killpg(paused[0], signal.SIGSTOP)

    during_round(1, lambda _, worker: (cluster.destroy(worker), cluster.restart(worker)))
    during_round(2, lambda lead, _: (cluster.kill(lead), cluster.restart(lead)))
    during_round(3, pause)
    wait_until(lambda: "done" in running.text_so_far(), "the last round is joined")
    os.killpg(paused[0], signal.SIGCONT)
    recorded = running.wait()
    assert recorded.code == 0 and recorded.result["acknowledged"], recorded
    steps, state = recorded.result["steps"], recorded.files["state"]
    assert story.peek(cluster, run, steps, "state") == state

    lead = cluster.lead_of(run)  # It has the only copy of the trail.
    for node in [lead, next(node for node in recorded.result["replicas"] if node != lead)]:
        cluster.destroy(node)
    shutil.rmtree(folder)
    live.write_text("changed since")

    story.assert_replays(cluster, run, steps=steps)
    assert story.peek(cluster, run, steps, "state") == state
    cluster.check("export", run, tine.folder / "run.tine")
    cluster.down()
    assert tine.check("import", tine.folder / "run.tine").strip() == run
    story.assert_replays(tine, run, steps=steps)
    story.assert_replays(tine, run, "--nodes", 3, "--slots", 1, steps=steps)


def test_a_cluster_keeps_a_trail_and_takes_an_import(start_cluster, tine):
    cluster = start_cluster(4, "--slots", 1)
    recorded = story.record(cluster, "--trail", "64M")
    run, file = recorded.result["run"], tine.folder / "run.tine"
    cluster.down()
    cluster.up(4, "--slots", 1)
    cluster.check("export", run, file)
    tine.check("import", file)
    assert tine.wait(run).result["stats"]["trail_bytes"] == recorded.result["stats"]["trail_bytes"] > 0
    story.assert_replays(cluster, run, "--to-step", 9, steps=9)
    assert cluster.check("blame", run, "nested[2]").split() == "11 0.8.2 merged 12 0.8 merged".split()

    cluster.check("rm", run)
    imported = cluster.check("import", file).strip()
    again = cluster.wait(imported)
    assert again.answer == recorded.answer and again.result["acknowledged"], again
    story.assert_replays(cluster, imported)
