"""Without etcd, a holder that missed a change goes by any node that has heard of it."""

import contextlib

import pytest

from harness.forgetting import data_of
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until
from harness.users import add_user, get_page


class Farm:
    """Five nodes, so that two have no quorum; and one run of Alice's."""

    def __init__(self, cluster, program):
        self.cluster, self.alice, self.bob = cluster, add_user(cluster, "alice"), add_user(cluster, "bob")
        result = self.alice.run(program).result
        self.run, self.holders = result["run"], result["replicas"]
        self.addresses = {node["id"]: node["address"] for node in cluster.nodes()}

    @contextlib.contextmanager
    def missed_by(self, away, *survivors):
        """Afterwards only that node and the survivors are up."""
        self.cluster.kill(away)
        # On real hosts, no command can write these.
        files = {file: file.read_text() for file in self.cluster.dir.glob("**/cluster.toml") if file.parent.name != "data"}
        yield
        self.cluster.down()
        for file, text in files.items():
            file.write_text(text)
        starts = self.cluster.node_logs().count("listening on")
        for node in away, *survivors:
            self.cluster.start("cluster", "restart", "--node", node)
        wait_until(lambda: self.cluster.node_logs().count("listening on") > starts + len(survivors), "they are back")


@pytest.fixture
def farm(start_cluster, compile_program):
    return Farm(start_cluster(5, "--slots", 1, "--memory", "256M"), compile_program('#include <cstdio>\nint main() { puts("secret"); }'))


@pytest.mark.parametrize(("away", "survivor"), [(0, 1), (1, 0)])
def test_an_assignment_holds_whichever_holder_missed_it(farm, away, survivor):
    with farm.missed_by(farm.holders[away], farm.holders[survivor]):
        farm.cluster.check("cluster", "assign", farm.run, "--user", "bob")
    assert farm.bob.wait(farm.run).stdout == "secret\n"
    assert farm.alice.wait(farm.run).code == 2


def test_a_purge_holds_while_any_node_that_is_up_has_its_tombstone(farm):
    away, survivor = farm.holders[:2]
    with farm.missed_by(away, survivor):
        farm.cluster.check("rm", farm.run)
        farm.cluster.check("bin", "purge", farm.run)
        wait_until(lambda: not any(data_of(farm.cluster, survivor).glob("vault/packs/*")), "the survivor has freed it")
    refused = farm.alice.wait(farm.run)
    assert refused.code == 4 and not refused.stdout, refused


def test_a_revocation_holds_beside_one_node_that_has_it(farm):
    with farm.missed_by(*farm.holders[:2]):
        farm.cluster.check("cluster", "revoke", "--user", "alice")
    assert "revoked" in farm.alice.wait(farm.run).stderr


def test_a_lone_holder_that_has_restarted_serves_only_the_administrator(farm):
    with farm.missed_by(farm.holders[0]):
        pass
    refused = farm.alice.wait(farm.run)
    assert refused.code == 4 and "only the administrator" in refused.stderr and not refused.stdout, refused
    status, text = get_page(farm.alice, farm.addresses[farm.holders[0]], f"/api/run/{farm.run}")
    assert status != 200 and "only the administrator" in text
    assert farm.cluster.wait(farm.run).stdout == "secret\n"


def test_a_lone_holder_that_has_stayed_up_serves_the_owner(farm):
    for node in farm.addresses.keys() - {farm.holders[0]}:
        farm.cluster.kill(node)
    assert farm.alice.wait(farm.run).stdout == "secret\n"


def test_a_lone_holder_that_missed_a_revocation_refuses_the_owner(farm):
    with farm.missed_by(farm.holders[0]):
        farm.cluster.check("cluster", "revoke", "--user", "alice")
    assert not farm.alice.wait(farm.run).stdout


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="A31: two that have both missed it vouch for each other")
def test_two_holders_that_missed_a_revocation_refuse_the_owner(farm):
    with farm.missed_by(*farm.holders[:2]):
        farm.cluster.kill(farm.holders[1])
        farm.cluster.check("cluster", "revoke", "--user", "alice")
    fetched = farm.alice.wait(farm.run)
    promise(not fetched.stdout, fetched)
