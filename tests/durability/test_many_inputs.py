"""A job whose arguments and inputs are too many for its entry in etcd is kept as safely as any other."""

import contextlib
import itertools
import json
import random
import shutil
import sqlite3

import pytest

from harness.forgetting import assert_kept, back_up, data_of, restart_together
from harness.processes import wait_until
from promises.vault_reader import CHUNK_BYTES, File, VaultReader

SMALL = "--slots", 1, "--memory", "256M"
INPUTS = 150
ECHOES = """
#include <tine/tine.h>
#include <cstdio>
#include <cstring>
#include <string>
int main(int, char** argv) {
  std::printf("%zu\\n", std::strlen(argv[2]));
  tine::parallel_for(std::stoul(argv[1]), [](std::size_t i) {
    const auto bytes = tine::input("input" + std::to_string(i));
    std::fwrite(bytes.data(), 1, bytes.size(), stdout);
  });
}
"""
ECHO = "10000\n" + "".join(f"the input {place}\n" for place in range(INPUTS))


@pytest.fixture
def job(tmp_path, compile_program):
    flags = []
    for place in range(INPUTS):
        (tmp_path / f"input{place}").write_text(f"the input {place}\n")
        flags += ["--input", f"input{place}={tmp_path / f'input{place}'}"]
    return *flags, compile_program(ECHOES), "--", INPUTS, "x" * 10_000


def await_repair(cluster):
    wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "it is repaired")


def test_every_input_outlives_the_loss_of_all_its_first_copies(start_cluster, job):
    cluster = start_cluster(5, *SMALL)
    first = cluster.run(*job)
    assert first.stdout == ECHO
    for lost in ("n0", "n1"), ("n2", "n3"), ("n4",):
        for node in lost:
            cluster.destroy(node)
        for node in lost:
            cluster.restart(node)
        await_repair(cluster)
    assert cluster.wait(first.result["run"]).answer == first.answer
    cluster.check("replay", first.result["run"])


def test_it_is_accepted_only_once_it_would_outlive_two_nodes(start_cluster, job):
    cluster = start_cluster(5, *SMALL)
    run = cluster.submit(*job)
    cluster.destroy("n0"), cluster.destroy("n1")
    assert cluster.wait(run).stdout == ECHO


def test_it_is_exported_and_imported_whole(start_cluster, tine, job, tmp_path):
    cluster, other = start_cluster(1, *SMALL), start_cluster(4, *SMALL)
    run = cluster.run(*job).result["run"]
    cluster.check("export", run, tmp_path / "exported")
    for there in other, other, tine:
        assert there.check("import", tmp_path / "exported").strip() == run
        there.check("replay", run)
    assert other.wait(run).stdout == ECHO


def test_it_is_put_back_whole_when_etcd_and_two_disks_go_back(start_cluster, job):
    cluster, nodes = start_cluster(5, *SMALL), [f"n{i}" for i in range(5)]
    restores = back_up(cluster, nodes[:2]), back_up(cluster, nodes[2:], "etcd")
    first = cluster.run(*job)
    for node in nodes:
        cluster.kill(node)
    for restore in restores:
        restore()
    restart_together(cluster, *nodes)
    assert_kept(cluster, first)
    await_copies(cluster, first.result["run"], input_files())
    cluster.check("replay", first.result["run"])


def test_a_run_that_is_purged_takes_no_input_from_one_that_is_drained(start_cluster, job):
    cluster = start_cluster(5, *SMALL)
    purged, kept = (cluster.run(*job).result["run"] for _ in range(2))
    cluster.check("rm", purged)
    cluster.check("bin", "purge", purged)
    cluster.check("cluster", "remove", "--node", "n0,n1")
    for node in "n2", "n3":
        cluster.kill(node)
    assert copies(cluster, kept, input_files(), ["n4"]) == 1
    restart_together(cluster, "n2", "n3")
    cluster.check("replay", kept)


def input_files():
    return [File.of(f"the input {place}\n".encode()) for place in range(INPUTS)]


def copies(cluster, run, files, nodes):
    """How many of the nodes keep the rarest of the files, whole, for the run."""
    counts = dict.fromkeys(files, 0)
    for node in nodes:
        with VaultReader(data_of(cluster, node)) as vault:
            for file in vault.pinned(run) & counts.keys():
                counts[file] += vault.is_whole(file)
    return min(counts.values())


def await_copies(cluster, run, files, nodes=None):
    nodes = nodes or [node["id"] for node in cluster.nodes()]
    wait_until(lambda: copies(cluster, run, files, nodes) >= 3, f"each has three copies on {nodes}")


def spoil_everywhere(cluster, file):
    """Returns the nodes that had it."""
    holders = []
    for node in cluster.nodes():
        with VaultReader(data_of(cluster, node["id"])) as vault:
            if vault.is_whole(file):
                pack, offset = vault.place_in_pack(vault.chunks(file)[0])
                with open(pack, "r+b") as opened:
                    opened.seek(offset), opened.write(bytes(64))
                holders.append(node["id"])
    return holders


@pytest.mark.parametrize("fate", ["emptied", "dead", "removed"])
def test_an_input_that_is_lost_takes_no_other_with_it(start_cluster, job, tmp_path, fate):
    cluster, groups = start_cluster(6, *SMALL), {file.root[-1] % 64 for file in input_files()}
    candidates = (random.Random(seed).randbytes(2 * CHUNK_BYTES) for seed in itertools.count())
    unread = next(data for data in candidates if File.of(data).root[-1] % 64 in groups)
    (tmp_path / "unread").write_bytes(unread)
    run = cluster.run("--input", f"unread={tmp_path / 'unread'}", *job).result["run"]
    left = [node["id"] for node in cluster.nodes()]
    for node in spoil_everywhere(cluster, File.of(unread))[:2]:
        if fate == "removed":
            cluster.check("cluster", "remove", "--node", node)
        else:
            cluster.destroy(node)
        cluster.restart(node) if fate == "emptied" else left.remove(node)
        await_copies(cluster, run, input_files(), left)


WRITES = """
#include <tine/tine.h>
#include <numeric>
int main() {
  std::vector<std::uint64_t> words(16384);
  std::iota(words.begin(), words.end(), 0);
  tine::output("large", std::as_bytes(std::span(words)));
  tine::output("small", std::as_bytes(std::span(words).first(1)));
}
"""


def test_nor_does_an_output(start_cluster, compile_program):
    cluster = start_cluster(4, *SMALL)
    run = cluster.run(compile_program(WRITES)).result["run"]
    large = b"".join(word.to_bytes(8, "little") for word in range(16384))
    holder = spoil_everywhere(cluster, File.of(large))[0]
    cluster.destroy(holder)
    cluster.restart(holder)
    await_copies(cluster, run, [File.of(large[:8])])


def test_what_is_left_is_repaired_however_many_groups_are_lost(start_cluster, job):
    cluster = start_cluster(4, *SMALL)
    run = cluster.run(*job).result["run"]
    with VaultReader(data_of(cluster, "n3")) as vault:
        left = vault.pinned(run) & set(input_files())
    for node in "n0", "n1", "n2":
        shutil.rmtree(cluster.kill(node) / "vault")
    restart_together(cluster, "n0", "n1", "n2")
    await_copies(cluster, run, left)


READS_LIVE = """
#include <tine/tine.h>
#include <cstdio>
int main(int, char** argv) {
  std::printf("%zu\\n", tine::io::read(argv[1], 0, 5 << 20).size());
  try {
    tine::io::read("another", 0, 1);
  } catch (const std::runtime_error&) {
    std::puts("no other");
  }
}
"""


def test_a_job_may_have_thousands_of_live_files(start_cluster, tine, compile_program, tmp_path):
    (tmp_path / "live").write_bytes(bytes(3 << 20))
    flags = [flag for place in range(3000) for flag in ("--live", f"vectors/test{place}.hex={tmp_path / 'live'}")]
    job, cluster = (*flags, compile_program(READS_LIVE), "--", "vectors/test2999.hex"), start_cluster(1, *SMALL)
    for where in tine, cluster:
        outcome = where.run(*job)
        assert outcome.stdout == f"{3 << 20}\nno other\n", outcome
        where.check("replay", outcome.result["run"])


def test_rotten_lists_of_inputs_are_mended(start_cluster, job):
    cluster = start_cluster(4, *SMALL)
    first = cluster.run(*job)
    run, lists, others, nodes = first.result["run"], set(), set(), [node["id"] for node in cluster.nodes()]
    for node in "n0", "n1":
        data = cluster.kill(node)
        with VaultReader(data) as vault:
            rotten = {file for file in vault.pinned(run) if file.size < CHUNK_BYTES} - set(input_files())
            lists |= {file for file in rotten if any(named.root in vault.blob(file.root) for named in input_files())}
        with contextlib.closing(sqlite3.connect(data / "vault/index.db")) as index, index:
            index.executemany("UPDATE blobs SET bytes = zeroblob(length(bytes)) WHERE hash = ?", [[file.root] for file in rotten])
        cluster.restart(node)
        others |= rotten - lists
    assert len(lists) > 32
    await_copies(cluster, run, [*lists, *input_files()])

    # Among the others may be the progress that was saved while it ran, which every node lets go.
    def is_mended_or_let_go():
        pinned = set()
        for node in nodes:
            with VaultReader(data_of(cluster, node)) as vault:
                pinned |= vault.pinned(run)
        return copies(cluster, run, lists | others & pinned, nodes) >= 3

    wait_until(is_mended_or_let_go, "the run's other files have three copies")
    assert cluster.wait(run).answer == first.answer
    cluster.check("replay", run)
