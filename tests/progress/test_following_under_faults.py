"""Whatever happens to nodes, the text that is followed is the final log, and a cancelled test stays so."""

import random

import pytest

from harness.images import shell_image
from harness.listed import by_name, write_list
from harness.live import TALKER, await_text, await_verdicts, logs_in
from harness.processes import wait_until


def draw_tests(dice):
    """Each ends by its timeout or by itself, after about a second of processor time."""
    image = [str(shell_image())]
    counts = f"n=0; while :; do n=$((n + 1)); [ $((n % {dice.randrange(200, 2000)})) = 0 ] && echo $n && echo -n $n >&2; done"
    steps = {"image": image, "before": "printf first", "after": counts, "timeout": 2}
    return {
        "timed": {"args": [str(dice.getrandbits(30)), "1000000", "end"], "timeout": dice.uniform(1, 2)},
        "ends": [str(dice.getrandbits(30)), str(dice.randrange(1000, 2000)), "end"],
        "command": {"command": counts, "image": image, "timeout": dice.uniform(1, 2)},
        "steps": {"args": [str(dice.getrandbits(30)), "500", "end"], **steps},
    }


@pytest.mark.parametrize("fault", ["lead", "worker", "preemption"])
@pytest.mark.parametrize("seed", [1])
def test_followed_text_is_the_final_log(seed, fault, start_cluster, compile_program, tmp_path):
    dice = random.Random(f"{seed} {fault}")
    cluster = start_cluster(4, "--slots", 1)
    tests, program = draw_tests(dice), compile_program(TALKER)
    run = cluster.submit("--tests", write_list(tmp_path, tests), program)
    followers = [(name, cluster.start("logs", run, "--task", name, "--follow", "--json")) for name in tests]
    followers.append(("timed", cluster.start("logs", run, "--task", "timed", "--follow", "--json", "--file", "sim.log")))
    pieces = dice.randrange(3, 9)
    for _, one in followers[:3]:
        wait_until(lambda one=one: one.text_so_far().count("\n") >= pieces or one.process.poll() is not None, "text has come")
    lead = cluster.lead_of(run)
    if fault == "preemption":
        urgent = write_list(cluster.new_folder(), {"urgent": {"args": ["{seed}", "1", "hang"], "seeds": 4}})
        other = cluster.submit("--priority", 1, "--tests", urgent, program)
        for number in range(1, 5):
            await_text(cluster, other, f"urgent-{number}")
        cluster.check("cancel", other)
    else:
        cluster.kill(lead if fault == "lead" else dice.choice([node["id"] for node in cluster.nodes() if node["id"] != lead]))

    files = cluster.wait(run).files
    for name, follower in followers:
        followed = follower.wait()
        assert (followed.code, followed.stderr) == (0, ""), followed
        wanted = ["sim.log"] if "--file" in followed.command else ["stdout.log", "stderr.log"]
        assert logs_in(followed.stdout) == {log: files[f"{name}/{log}"] for log in wanted if files[f"{name}/{log}"]}, name
    cluster.check("replay", run)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_lost_lead_changes_no_cancel(seed, start_cluster, compile_program, tmp_path):
    """Tests end by themselves as they are cancelled, and the lead dies amid the cancels."""
    dice = random.Random(seed)
    cluster = start_cluster(4, "--slots", 1)
    tests = {f"t{number}": [str(number), str(dice.randrange(300)), dice.choice(["end", "end", "hang"])] for number in range(10)}
    hangs = ["1", "1", "hang"]
    run = cluster.submit("--tests", write_list(tmp_path, {"first": hangs, **tests, "last": hangs}), compile_program(TALKER))
    shown = await_text(cluster, run, "first").stdout
    cluster.check("cancel", run, "--task", "first")
    await_verdicts(cluster, run, first="unfinished")
    cancels = {name: cluster.start("cancel", run, "--task", name, "--json") for name in dice.sample(sorted(tests), len(tests))}
    done = dice.randrange(1, 6)
    wait_until(lambda: sum(one.process.poll() is not None for one in cancels.values()) >= done, "some are cancelled")
    cluster.destroy(cluster.lead_of(run))
    said = {name: one.wait() for name, one in cancels.items()}
    assert all(outcome.code == 0 for outcome in said.values()), said
    await_verdicts(cluster, run, first="unfinished")
    cluster.check("cancel", run, *(["--task", "last"] if seed % 2 else []))

    ended = cluster.wait(run)
    assert ended.result["status"] == ("failed" if seed % 2 else "aborted") and ended.files["first/stdout.log"].decode() == shown
    found = by_name(cluster, run)
    for name, outcome in said.items():
        is_cancelled = '"cancelled":true' in outcome.stdout.replace(" ", "")
        assert found[name]["verdict"] == ("unfinished" if is_cancelled else "passed"), (outcome, found[name])
    cluster.check("replay", run)
