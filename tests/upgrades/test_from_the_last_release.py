"""A running cluster of the last release is upgraded one node at a time, with its jobs in flight. See docs/testing.md."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import Tine
from harness.listed import by_name, write_list
from harness.processes import wait_until
from upgrades.test_rolling_upgrade import JOB, load, status

LAST = os.environ.get("TINE_LAST_RELEASE")
pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not LAST, reason="set TINE_LAST_RELEASE to a build of the last release")]

# It logs a value, leaves a file, and takes long enough to be checkpointed.
BENCH = r"""
#include <cstdio>
#include <cstdlib>
#include <ctime>

int main(int, char** argv) {
  unsigned long word = std::atol(argv[1]);
  timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  for (long step = 0; step < std::atol(argv[2]) * 1'000'000; ++step) word = word * 6364136223846793005 + (word >> 29) + 1;
  std::printf("%lx\n", word);
  std::fprintf(std::fopen("sim.log", "w"), "%lx\n", word);
  return std::atol(argv[1]) % 7 == 0;
}
"""
# It ends only once its client gives it a line, so one run of it outlasts the whole upgrade.
READER = '#include <cstdio>\nint main() { char line[99]; return std::fputs(std::fgets(line, 99, stdin), stdout) < 0; }\n'


def compile_for_last(folder, name, code):
    (folder / f"{name}.cc").write_text(code)
    subprocess.run([Path(LAST, "bin/tine-c++"), "-O2", f"{name}.cc", "-o", name], cwd=folder, check=True)
    return folder / name


def install(tine, node):
    tine.check("cluster", "restart", "--node", node)
    nodes = wait_until(lambda: (now := status(tine)["nodes"]) and all(each["ready"] for each in now) and now, "every node is ready")
    assert f"tine {next(each for each in nodes if each['id'] == node)['release']}," in tine.check("--version")


@pytest.mark.parametrize("count, goes_back", [(4, True), (12, False)])
def test_jobs_go_on_while_each_node_is_upgraded(tmp_path, compile_program, count, goes_back):
    job, bench, reader = (compile_for_last(tmp_path, *each) for each in [("job", JOB), ("bench", BENCH), ("reader", READER)])
    tests = write_list(tmp_path, {"short": {"args": ["{seed}", "20"], "seeds": 30}, "long": ["1", "600"]})
    listed = "--seed", 1, "--name", "list", "--tests", tests, bench
    with Cluster(tmp_path / "c") as later, Tine(tmp_path / "last", Path(LAST, "bin/tine")) as earlier:
        answers = {argument: earlier.run("--seed", 1, job, "--", argument).answer for argument in [1, 2]}
        of_list = earlier.run(*listed).answer
        assert answers[1]["status"] == "ok" and of_list["status"] == "failed"
        earlier.env["TINE_CLUSTER"] = str(later.dir)
        earlier.check("cluster", "up", "--nodes", count, "--slots", 1, "--memory", "512M")
        first_level = status(earlier)["level"]
        reading = earlier.start_run(reader, stdin=subprocess.PIPE)
        lists = [earlier.submit(*listed)]

        with load([earlier, later], job) as outcomes:
            def roll(release):
                for number in range(count):
                    if number % (count // 2) == 1:
                        lists.append(release.submit(*listed))
                    install(release, f"n{number}")
                    enough = len(outcomes) + 2
                    for client in earlier, later:
                        assert set(lists) <= {run["run"] for run in json.loads(client.check("ls", "--json"))}
                        assert lists[-1] in client.check("ls")
                        client("tests", lists[-1])
                    wait_until(lambda: len(outcomes) >= enough, "more jobs have ended")

            for release in [later, earlier, later] if goes_back else [later]:
                roll(release)
        for argument, outcome in outcomes:
            assert outcome.answer == answers[argument] and outcome.result["acknowledged"], outcome
        reading.process.communicate(b"at last\n")
        assert reading.wait().stdout == "at last\n"
        assert earlier.wait(lists[0]).answer == of_list

        assert status(later)["level"] == first_level
        lists.append(earlier.submit(*listed))
        later.check("cluster", "finish-upgrade")
        assert status(later)["level"] > first_level
        lists.append(later.submit(*listed))
        for run in lists:
            assert later.wait(run).answer == of_list
            assert len(by_name(later, run)) == 31
        for run in lists[1], outcomes[0][1].result["run"]:
            later.check("replay", run)
        assert later.run("--seed", 1, compile_program(JOB), "--", 1).stdout == answers[1]["stdout"]
        wait_until(lambda: status(later)["runs_short_of_copies"] == 0, "no run is short of copies")
