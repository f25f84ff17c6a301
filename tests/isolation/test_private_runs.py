"""A run can be read by its owner, the owner's groups and the administrator. To anybody else there is no such run."""

import json
import types

import pytest

from harness import intruder, wire
from harness.cluster import Cluster
from harness.forgetting import listed
from harness.intruder import Intruder, Refused, added_field, counted, file_ref, optional, persist
from harness.listed import verdicts, write_list
from harness.processes import wait_until
from harness.users import add_user, get_page
from harness.wire import number
from promises.vault_reader import CHUNK_BYTES, hash_of
from releases.frozen import cluster_in_own_network
from releases.test_frozen_data import EXPECTED, thaw

pytestmark = pytest.mark.cluster

DESIGN = """
#include <tine/tine.h>
#include <cstdio>
#include <string>
int cells[2];
int main(int, char** argv) {
  tine::parallel_for(2, [](std::size_t i) { cells[i] = tine::io::now() != decltype(tine::io::now())(); });
  std::printf("secret %s\\n", argv[1]), std::fflush(stdout);
  if (argv[1] == std::string("stay")) tine::fork([] { for (volatile int i;;) i = 0; }).join();
  return argv[1] == std::string("fail");
}
"""
CHUNKS = [bytes([place]) * CHUNK_BYTES for place in (1, 2)]
INDEX = b"".join(map(hash_of, CHUNKS))
NETLIST = (2 * CHUNK_BYTES, hash_of(INDEX))
NODES = [0, 1, 2]
SMALL = "--slots", 2, "--memory", "256M"


@pytest.fixture(scope="module")
def design(compile_program):
    return compile_program(DESIGN, "-g")


@pytest.fixture(scope="module")
def farm(tmp_path_factory, design):
    """alice has two runs. carol is in her group, and bob is not."""
    folder = tmp_path_factory.mktemp("private")
    with Cluster(folder) as cluster:
        cluster.up(len(NODES), *SMALL)
        alice, bob, carol = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "gpu"), add_user(cluster, "carol", "io", "cpu")
        (folder / "netlist").write_bytes(b"".join(CHUNKS))
        tests = write_list(folder, {"passes": ["pass"], "fails": ["fail"]}, files={"netlist": "netlist"})
        labels = "--name", "secret-chip", "--night", "monday"
        run = alice.run(*labels, "--input", f"netlist={folder / 'netlist'}", design, "--", "pass", cwd=folder).result["run"]
        of_list = alice.run(*labels, "--tests", tests, design).result["run"]
        assert verdicts(alice, of_list) == {"passes": "passed", "fails": "failed"}
        yield types.SimpleNamespace(cluster=cluster, alice=alice, bob=bob, carol=carol, run=run, of_list=of_list, tests=tests)


def to(node, kind, fields):
    return counted([number(node)]) + number(kind) + fields


def put(user, *blobs):
    for node in NODES:
        assert user.relay(to(node, intruder.PUT_BLOBS, counted(number(len(blob)) + blob for blob in blobs))).number()


def test_each_command_reads_a_run_for_its_group_and_for_nobody_else(farm, design, tmp_path):
    run = farm.run
    commands = [
        *[(verb, run) for verb in ("wait", "logs", "steps", "profile", "replay")],
        ("wait", run[:8]),
        ("tests", farm.of_list),
        ("peek", run, "--step", 1, "cells"),
        ("blame", run, "cells"),
        ("diff", run, run),
        ("debug", run, "--task", "0.1", "--", "-batch"),
        ("export", run, tmp_path / "export"),
        ("export", "--night", "monday", tmp_path / "night"),
        ("run", "--input-log", run, "--input", f"netlist={farm.tests.parent / 'netlist'}", design, "--", "pass"),
        ("submit", "--failed-in", farm.of_list, "--tests", farm.tests, design),
    ]
    for command in [*commands, ("cancel", run), ("rm", run)]:
        refused = farm.bob(*command)
        assert refused.code == 2 and "no run" in refused.stderr and not refused.stdout, refused
        assert "alice" not in refused.stderr and "secret" not in refused.stderr, refused
    assert not list(tmp_path.iterdir())
    for command in commands:
        farm.carol.check(*command)
    refused = farm.carol("rm", run)
    assert refused.code == 2 and "alice's" in refused.stderr, refused
    assert farm.cluster.check("logs", run) == "secret pass\n"


def test_no_list_names_or_counts_anothers_runs(farm):
    dave = add_user(farm.cluster, "dave")
    for flags in (), ("--since", "0s"), ("--since", "9999d"), ("--night", "monday"), ("--failed",), ("--json",):
        seen = dave("ls", *flags)
        assert seen.code == 0 and farm.run not in seen.stdout and not any(map(str.isdigit, seen.stdout + seen.stderr)), seen
    assert persist(lambda: Intruder(farm.cluster, "dave").ask(wire.LIST_RUNS)).read() == b"\0"
    assert all({farm.run, farm.of_list} <= set(listed(user)) for user in (farm.alice, farm.carol, farm.cluster))


def test_the_page_and_the_metrics_show_nothing_that_another_viewer_has_just_read(farm):
    address = farm.cluster.node("n0")["address"]
    pages = ["/api/night/1d", "/api/night/30d", f"/api/run/{farm.run}", f"/api/steps/{farm.run}/0", f"/api/text/{farm.run}/0", "/metrics"]
    words = "secret", "alice", "digest"
    for path in pages:
        wait_until(lambda: any(word in get_page(farm.alice, address, path)[1] for word in words), f"its owner sees {path}")
        seen = get_page(farm.bob, address, path)[1]
        assert not any(word in seen for word in words), (path, seen)


def test_a_running_run_is_as_private(farm, design):
    run = farm.alice.submit(design, "--", "stay")
    wait_until(lambda: farm.carol("logs", run).stdout == "secret stay\n", "her group sees its text")
    assert farm.bob("logs", run).code == 2 and run not in listed(farm.bob)
    lead = int(farm.cluster.lead_of(run)[1:])
    for kind, more in (intruder.SHOW_RUN, 0), (intruder.OBSERVE_RUN, 0), (intruder.SHOW_TEST, 1), (intruder.WATCH_RUN, 5):
        with pytest.raises(Refused, match="there is no run"):
            Intruder(farm.cluster, "bob").relay(to(lead, kind, number(int(run, 16)) + bytes(more)))
    farm.alice.check("cancel", run)


def test_a_hash_gives_neither_a_blob_nor_whether_it_is_there(farm, design):
    own = farm.bob.run(design, "--", "own").result["run"]
    bob, carol, hashes = Intruder(farm.cluster, "bob"), Intruder(farm.cluster, "carol"), [hash_of(blob) for blob in (INDEX, *CHUNKS)]
    as_alice = added_field(1, 0, optional(intruder.text("alice") + counted([intruder.text("cpu")]) + number(0)))
    for node in NODES:
        assert persist(lambda: carol.read(node, hashes, farm.run)) == [INDEX, *CHUNKS]
        assert bob.read(node, hashes, farm.run) == bob.read(node, hashes, own) == []
        for claim in b"", as_alice:
            assert bob.relay(claim + to(node, intruder.GET_BLOBS, counted(hashes) + bytes(2))).number() == 0
        assert bob.relay(to(node, intruder.OFFER_BLOBS, counted(hashes))).number() == len(hashes)
        assert bob.relay(to(node, intruder.OFFER_FILES, counted([file_ref(NETLIST)]))).number() == 1


def test_a_run_can_name_only_files_of_which_its_user_has_every_byte(farm, design):
    tine, mallory = add_user(farm.cluster, "mallory"), Intruder(farm.cluster, "mallory")
    own = mallory.find(tine.run(design, "--", "own").result["run"])
    alice = Intruder(farm.cluster, "alice")
    record = alice.find(farm.run).results
    put(mallory, INDEX, CHUNKS[0], *alice.read(0, [record[1]], farm.run))
    holders = dict.fromkeys([own.program, NETLIST, record], NODES)
    as_input = intruder.spec(own.program, ["own"], {"netlist": NETLIST})
    for spec in intruder.spec(NETLIST), as_input, intruder.spec(own.program, given_log=NETLIST):
        with pytest.raises(Refused, match="was not uploaded"):
            persist(lambda: mallory.submit(spec, holders))
    with pytest.raises(Refused, match="was not uploaded"):
        persist(lambda: mallory.submit(intruder.spec(own.program), holders, results=record))
    with pytest.raises(Refused, match="there is no run"):
        persist(lambda: mallory.submit(intruder.spec(own.program, excerpt_of=farm.run), holders))

    put(mallory, CHUNKS[1])
    assert tine.wait(persist(lambda: mallory.submit(as_input, holders))).code == 0


def test_a_list_of_tests_cannot_name_a_file_behind_its_jobs_back(farm, design):
    tine, eve, alice = add_user(farm.cluster, "eve"), Intruder(farm.cluster, "eve"), Intruder(farm.cluster, "alice")
    program = eve.find(tine.run(design, "--", "own").result["run"]).program
    entry = alice.find(farm.of_list)
    (tests,) = set(entry.holders) - {program, NETLIST, entry.results, entry.job} - entry.packs
    put(eve, *alice.read(0, [tests[1]], farm.of_list))
    with_list = added_field(2, 1, optional(file_ref(tests)))
    outcome = tine.wait(persist(lambda: eve.submit(intruder.spec(program), dict.fromkeys([program, tests], NODES), added=with_list)))
    assert outcome.code == 4 and "names other files than its job" in outcome.stderr and not outcome.files, outcome


def test_an_import_of_anothers_export_is_a_run_of_its_own(farm, tmp_path):
    farm.alice.check("export", farm.of_list, tmp_path / "given")
    frank = add_user(farm.cluster, "frank")
    run = frank.check("import", tmp_path / "given").strip()
    assert run != farm.of_list and frank.wait(run).answer == farm.alice.wait(farm.of_list).answer
    assert farm.alice("wait", run).code == 2


def test_a_replay_does_not_open_a_run_to_the_other_groups_of_whoever_makes_it(farm, compile_program):
    run = farm.alice.run(compile_program("int main() { for (volatile long i = 0; i < 1L << 30;) i = i + 1; }")).result["run"]

    def leaves_a_replay():
        replay = farm.carol.start("replay", run)
        wait_until(lambda: "replay of" in farm.cluster.check("ls") or replay.process.poll() is not None, "it has begun")
        replay.process.kill()  # Or it would purge its run.
        replay.process.wait()
        return "replay of" in farm.cluster.check("ls")

    wait_until(leaves_a_replay, "a replay is left behind")
    grace = add_user(farm.cluster, "grace", "io")
    assert "replay of" in farm.alice.check("ls") and "replay of" not in grace.check("ls")


def test_a_holder_without_etcd_keeps_a_run_private(start_cluster, design):
    cluster = start_cluster(3, *SMALL)
    alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")
    run = alice.run(design, "--", "pass").result["run"]
    root = Intruder(cluster, "alice").find(run).program[1]
    cluster.kill("n1"), cluster.kill("n2")
    fetches = [user.start("wait", run) for user in (alice, bob)]
    own, other = [fetch.wait() for fetch in fetches]
    assert own.stdout == "secret pass\n" and other.code == 2 and not other.stdout, (own, other)
    assert Intruder(cluster, "bob").read(0, [root], run) == []


def test_a_run_that_is_assigned_leaves_its_old_readers_on_every_holder(start_cluster, design):
    cluster = start_cluster(3, *SMALL)
    alice, bob, carol = add_user(cluster, "alice"), add_user(cluster, "bob", "gpu"), add_user(cluster, "carol", "gpu")
    run = alice.run(design, "--", "pass").result["run"]
    record = Intruder(cluster, "alice").fetch(run).results[1]
    refused = bob("cluster", "assign", "--user", "bob", run)
    assert refused.code == 2 and "only the administrator" in refused.stderr, refused

    cluster.check("cluster", "assign", "--from", "alice", "--user", "bob")
    assert [user("logs", run).code for user in (alice, bob, carol)] == [2, 0, 0]
    assert not any(Intruder(cluster, "alice").read(node, [record], run) for node in NODES)
    cluster.check("cluster", "assign", "--group", "other", run)
    assert [user("logs", run).code for user in (alice, bob, carol)] == [2, 0, 2]


def test_the_runs_of_an_earlier_release_are_private_until_they_are_shared(design, tmp_path):
    expected = EXPECTED["4659980"]
    thaw("4659980", "cluster", tmp_path / "c")
    with cluster_in_own_network(tmp_path / "c") as cluster:
        cluster.up(3)
        old = expected["unfinished"]["run"]
        cluster.check("wait", old)
        stranger = add_user(cluster, "stranger")
        assert listed(stranger) == {} and stranger("wait", old).code == 2
        cluster.check("cluster", "finish-upgrade")
        cluster.check("run", design, "--", "pass")
        assert listed(stranger) == {} and stranger("wait", old).code == 2
        assert stranger("export", old, tmp_path / "export").code == 2

        before = json.loads(cluster.check("ls", "--json"))
        cluster.check("cluster", "assign", "--unassigned")
        assert json.loads(cluster.check("ls", "--json")) == before
        cluster.check("bin", "restore", expected["binned"])
        assert listed(stranger) == {} and stranger("wait", old).code == 2
        cluster.check("replay", old)
        cluster.check("cluster", "assign", "--user", "stranger", old)
        assert stranger.check("wait", old) == expected["unfinished"]["stdout"]
        stranger.check("export", old, tmp_path / "export")
