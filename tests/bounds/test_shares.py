"""Who goes first on a busy cluster. The clock is used only to put the tasks of several runs in order."""

import json
import time

import pytest

# Each task prints when it began.
BUSY = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  tine::parallel_for(atol(argv[1]), [&](size_t) {
    printf("%ld\\n", tine::io::now().time_since_epoch().count());
    for (volatile long turns = atol(argv[2]); turns != 0;) turns = turns - 1;
  });
}"""
TURNS = 3_000_000
ENDLESS = -1


class Users:
    def __init__(self, cluster, program):
        self.cluster, self.program = cluster, program
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "ann,bob")

    def folder(self, user):
        return self.cluster.dir / "users" / user

    def submit(self, user, tasks, *flags, turns=TURNS):
        return self.cluster.submit("--cluster", self.folder(user), *flags, self.program, "--", tasks, turns)

    def beginnings(self, *runs):
        return sorted(int(line) for run in runs for line in self.cluster.check("wait", run).split())

    def listing(self):
        return {entry["run"]: entry for entry in json.loads(self.cluster.check("ls", "--json"))}


@pytest.fixture
def users(start_cluster, compile_program):
    return Users(start_cluster(3, "--slots", 1), compile_program(BUSY))


def test_many_runs_of_high_priority_do_not_take_another_users_share(users):
    anns = [users.submit("ann", 500, "--priority", 9) for _ in range(9)]
    bob = users.beginnings(users.submit("bob", 600, "--priority", -9))
    assert sum(bob[0] < began < bob[-1] for began in users.beginnings(*anns)) < 2 * len(bob)
    assert bob[-1] < users.beginnings(*anns)[-1]


def test_a_users_run_of_higher_priority_overtakes_a_smaller_and_earlier_one(users):
    low, high = users.submit("ann", 1500), users.submit("ann", 2000, "--priority", 1)
    assert users.beginnings(high)[-1] < users.beginnings(low)[-1]
    assert [users.listing()[run]["priority"] for run in (low, high)] == [0, 1]


def test_only_the_administrator_can_favour_a_user(users):
    weigh = ("cluster", "weights", "--user", "ann", "--weight", 100, "--json")
    assert users.cluster(*weigh, "--cluster", users.folder("ann")).code == 2
    assert json.loads(users.cluster.check(*weigh)) == {"ann": 100}
    ann, bob = users.submit("ann", 2000), users.submit("bob", 1500)
    assert users.beginnings(ann)[-1] < users.beginnings(bob)[-1]


def test_a_lone_run_passes_its_users_endless_queue(start_cluster, compile_program):
    users = Users(start_cluster(1, "--slots", 1), compile_program(BUSY))
    for _ in range(30):
        users.submit("ann", 1, turns=ENDLESS)
    time.sleep(3)  # So that the next is no part of that flood.
    assert len(users.beginnings(users.submit("ann", 50))) == 50
    assert any(entry["status"] == "queued" for entry in users.listing().values())
