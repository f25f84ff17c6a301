"""Jobs cannot fill etcd for good. Its quota is cut to 64 MiB here."""

import json
import os
import secrets
import time
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wire
from harness.cluster import Cluster
from harness.etcd import Member, key_of
from harness.intruder import LIST_BIN, Intruder, Refused, persist, spec
from harness.processes import peak_memory_bytes, wait_until

LARGE = ["x" * 120_000] * 4


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/etcd").write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={64 << 20}\n')
    (tmp_path / "bin/etcd").chmod(0o755)
    with Cluster(tmp_path) as cluster:
        cluster.env["PATH"] = f"{tmp_path}/bin:{os.environ['PATH']}"
        yield cluster.up(1, "--slots", 2, "--memory", "512M")


def test_an_etcd_that_history_has_filled_frees_itself(cluster, compile_program):
    program, member = compile_program("int main() {}"), Member(cluster, "n0")
    before = cluster.run(program)
    # etcd refuses a write that would pass the quota; and the node may have been quicker.
    for _ in range(200):
        if "error" in member.call("kv/put", key=b"history", value=bytes(1 << 20)):
            break
    wait_until(lambda: cluster("run", program).code == 0, "a job runs", 40)
    assert cluster.wait(before.result["run"]).answer == before.answer


def test_an_etcd_that_is_nearly_full_says_so_and_a_purge_makes_room(cluster, compile_program):
    program, member = compile_program("int main() {}"), Member(cluster, "n0")
    kept, large = cluster.run(program), cluster.run(program, "--", *LARGE).result["run"]

    def fill(keys):  # As that many large runs would, but sooner.
        for key in keys:
            wait_until(lambda: "error" not in member.call("kv/put", key=b"ballast%d" % key, value=bytes(1 << 20)), "a write")

    def is_refused(why, *arguments):
        outcome = cluster("run", program, "--", *arguments)
        return outcome.code == 4 and why in outcome.stderr and "tine bin purge" in outcome.stderr

    fill(range(34))
    again = cluster.run(program, "--", *LARGE, "again")
    assert again.code == 0, again
    assert len(member.get(key_of(again.result["run"]))[1]) < 1000  # So it is no reason to refuse a job.
    wait_until(lambda: cluster("run", program).code == 0, "a small one runs")
    fill(range(34, 49))
    wait_until(lambda: is_refused("etcd is full", "x"), "all jobs are refused")

    cluster.check("rm", large)
    cluster.check("bin", "purge", "--all")
    member.call("kv/deleterange", key=b"ballast", range_end=b"ballasu")
    wait_until(lambda: cluster("run", program, "--", *LARGE).code == 0, "a large job runs again", 40)
    assert cluster.wait(kept.result["run"]).answer == kept.answer


def test_no_node_reads_all_of_etcd_at_once_to_audit_its_member(tmp_path, compile_program):
    with Cluster(tmp_path) as cluster:
        cluster.up(3, "--slots", 1, "--memory", "64M")
        member = Member(cluster, "n0")
        for key in range(100):  # As much as a third of one night's runs, with 1,000 inputs each.
            wait_until(lambda: "error" not in member.call("kv/put", key=b"ballast%d" % key, value=bytes(330_000)), "a write")
        cluster.restart("n1")  # It audits its member as soon as that votes.
        assert cluster.run(compile_program("int main() {}")).code == 0
        assert peak_memory_bytes(cluster.node("n1")["pid"]) < 64 << 20


def test_a_year_of_runs_with_a_thousand_inputs_fits_in_etcd(cluster, compile_program, tmp_path):
    inputs = []
    for place in range(1000):
        (tmp_path / f"input{place}").write_text(str(place))
        inputs += ["--input", f"input{place}={tmp_path / f'input{place}'}"]
    run = cluster.run(*inputs, compile_program("int main() {}")).result["run"]
    _key, entry = Member(cluster, "n0").get(key_of(run))
    assert 365 * 900 * len(entry) < 6 << 30


def test_large_runs_with_adjacent_ids_do_not_swell_a_node_that_lists_them(tmp_path, compile_program):
    with Cluster(tmp_path) as cluster:
        cluster.up(1, "--slots", 2, "--memory", "64M")
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "mallory")
        mallory = Intruder(cluster, "mallory")
        own = mallory.fetch(cluster.run("--cluster", cluster.dir / "users/mallory", compile_program("int main() {}")).result["run"])
        for place, arguments in enumerate([[]] * 17 + [LARGE] * 48):
            mallory.submit(spec(own.program, arguments), own.holders, run=f"{8 + 8 * place:012x}", results=own.results)
        cluster.check("ls")
        assert peak_memory_bytes(cluster.node("n0")["pid"]) < 64 << 20


def test_more_runs_than_a_node_can_hold_at_once_are_all_listed(tmp_path, compile_program):
    with Cluster(tmp_path) as cluster:
        cluster.up(1, "--slots", 1, "--memory", "64M")
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "mallory")
        mallory = Intruder(cluster, "mallory")
        first = cluster.run("--cluster", cluster.dir / "users/mallory", compile_program("int main() {}")).result["run"]
        own = mallory.fetch(first)

        def add(_):  # With as long a line as there can be.
            run, job = "f" + secrets.token_hex(7), spec(own.program, name="x" * 256)
            return persist(lambda: mallory.submit(job, own.holders, run, results=own.results, blamed_depth=255))

        with ThreadPoolExecutor(8) as importers:
            added = list(importers.map(add, range(2900)))
        cluster.wait(added[-1])
        with pytest.raises(Refused, match="too many runs for one reply"):
            persist(lambda: mallory.ask(wire.LIST_RUNS))
        listed = [run["run"] for run in json.loads(cluster.check("ls", "--json"))]
        assert sorted(listed) == sorted([first, *added])

        def remove(run):
            seen = wire.number(int(run, 16)) + wire.number(2 * int(time.time() * 1000))  # As it is now, since its import.
            return persist(lambda: mallory.ask(wire.STOP_RUN, seen + b"\1"))

        with ThreadPoolExecutor(8) as removers:
            list(removers.map(remove, added))
        with pytest.raises(Refused, match="too many runs for one reply"):
            persist(lambda: Intruder(cluster, "admin").ask(LIST_BIN))
        assert sorted(run["run"] for run in json.loads(cluster.check("bin", "list", "--json"))) == sorted(added)
