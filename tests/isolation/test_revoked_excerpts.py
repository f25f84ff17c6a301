"""S460: `revoke` also cancels what the cluster is running again for that user's debugging."""

import json
import re

from harness.build import REPO, compile_program
from harness.processes import wait_until
from harness.users import add_user


def test_a_revoked_users_excerpt_is_cancelled(start_cluster):
    cluster = start_cluster(1, "--slots", 1)
    alice = add_user(cluster, "alice")
    run = alice.run("--trail", 0, compile_program(REPO / "tests/replay/busy_rounds.cc")).result["run"]
    alice.start("peek", run, "--step", 250, "state", "--raw")

    def unlisted():
        led = set(re.findall(r"run ([0-9a-f]+): leading it", cluster.node_logs()))
        return led - {one["run"] for one in json.loads(cluster.check("ls", "--json"))}

    (excerpt,) = wait_until(unlisted, "the excerpt has begun")
    revoked = cluster("cluster", "revoke", "--user", "alice")
    assert revoked.code == 0 and f"alice's run {excerpt} is cancelled" in revoked.stderr, revoked
    assert "cancelled" in cluster.wait(excerpt).result["reason"]
    assert [one["run"] for one in json.loads(cluster.check("ls", "--json", "--user", "alice"))] == [run]
