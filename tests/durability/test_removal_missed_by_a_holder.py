"""After `rm`, a run is gone for users."""

import re

from harness.processes import wait_until
from harness.users import add_user


def test_rm_names_a_holder_that_it_has_not_reached(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    run = cluster.run(compile_program("int main() {}")).result["run"]
    cluster.kill("n1")
    removed = cluster("rm", run)
    assert removed.code == 0 and re.search(r"is removed, but .*n1.* may not have heard", removed.stderr), removed


def test_a_holder_that_missed_a_removal_does_not_serve_the_run(start_cluster, compile_program):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    alice = add_user(cluster, "alice")
    result = alice.run(compile_program("int main() {}")).result
    holder = result["replicas"][0]
    cluster.kill(holder)
    cluster.check("rm", result["run"])
    cluster.down()
    starts = cluster.node_logs().count("listening on")
    cluster.start("cluster", "restart", "--node", holder)
    wait_until(lambda: cluster.node_logs().count("listening on") > starts, "the holder is back")
    assert alice.wait(result["run"]).code == 4
