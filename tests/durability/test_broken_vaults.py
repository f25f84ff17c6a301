"""A copy counts only while it is readable and whole, whatever happens to the disk under a running node."""

import fcntl
import http.client
import itertools
import json
import os
import random
import re
import shutil
import ssl
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness.build import REPO, TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
from harness.processes import wait_until
from harness.wire import identity_in
from promises.vault_reader import CHUNK_BYTES, File, VaultReader

REPAIR_S = 60
OUTPUT = """
#include <tine/tine.h>
#include <random>
int main(int, char** argv) {
  std::vector<std::uint64_t> words(std::stoi(argv[2]) / 8);
  std::generate(words.begin(), words.end(), std::mt19937_64(std::stoi(argv[1])));
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


@pytest.fixture
def new_job(compile_program):
    """new_job() -> the arguments of a job whose output no other has, unless its seed is given. They count from 0."""
    numbers = itertools.count()
    program = compile_program(OUTPUT)
    return lambda size=4 * CHUNK_BYTES, seed=None: (program, "--", next(numbers) if seed is None else seed, size)


class GatedJob:
    def __init__(self, compile_program, folder, input_bytes):
        self.data = random.Random(1).randbytes(input_bytes)
        (folder / "data").write_bytes(self.data)
        self._gate = folder / "gate"
        self._gate.write_text("1")
        program = compile_program(REPO / "tests/faults/gated_head.cc")
        self.arguments = ("--input", f"data={folder / 'data'}", "--live", f"gate={self._gate}", program)

    def start_held(self, cluster):
        self._gate.write_text("0")
        client = cluster.start_run(*self.arguments)
        wait_until(lambda: list(cluster.dir.glob(f"nodes/*/data/input-logs/{client.run_id()}-*")), "the job runs")
        return client

    def release(self):
        with open(self._gate, "r+") as gate:
            gate.write("1")


def data_dir(cluster, node_id):
    return cluster.dir / "nodes" / node_id / "data"


def holders(cluster, run, contents, folder_of=data_dir):
    """The nodes on whose disks the run pins a whole copy of these bytes."""
    file, found = File.of(contents), set()
    for node in cluster.dir.glob("nodes/*"):
        with VaultReader(folder_of(cluster, node.name)) as vault:
            if file in vault.pinned(run) and vault.is_whole(file):
                found.add(node.name)
    return found


def real_replicas(cluster, outcome, **options):
    return set(outcome.result["replicas"]) & holders(cluster, outcome.result["run"], outcome.files["words"], **options)


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def flip_chunk(paths, chunk):
    places = [(path, at) for path in paths if (at := path.read_bytes().find(chunk)) >= 0]
    assert places
    for path, at in places:
        flip(path, at)


def packs(folder):
    return list((folder / "vault/packs").iterdir())


def status(cluster):
    return json.loads(cluster.check("cluster", "status", "--json"))


def metrics(cluster, node_id):
    context = ssl.create_default_context(cafile=cluster.dir / "credentials/node-authority.pem")
    context.load_cert_chain(identity_in(cluster.dir))
    connection = http.client.HTTPSConnection(cluster.node(node_id)["address"], context=context)
    connection.request("GET", "/metrics")
    families = text_string_to_metric_families(connection.getresponse().read().decode())
    return {sample.name.removeprefix("tine_"): sample.value for family in families for sample in family.samples}


def run_until_held_by(cluster, node_id, new_job, count=2):
    outcomes = []
    while sum(node_id in outcome.result["replicas"] for outcome in outcomes) < count:
        outcomes.append(cluster.run(*new_job()))
    return outcomes


def wait_until_repaired(cluster, outcomes, **options):
    for before in outcomes:
        run = before.result["run"]
        wait_until(lambda: len(real_replicas(cluster, cluster.wait(run), **options)) == 3, f"{run} is repaired", REPAIR_S)
        assert cluster.wait(run).answer == before.answer
    wait_until(lambda: status(cluster)["runs_short_of_copies"] == 0, "no run is short of copies", REPAIR_S)


def zero_the_index(folder):
    for name in "index.db", "index.db-wal":
        with open(folder / "vault" / name, "r+b") as file:
            file.write(bytes(os.fstat(file.fileno()).st_size))


def remove(path):
    """In one step, since the node may be writing there."""
    shutil.rmtree(path.rename(path.with_name("removed")), ignore_errors=True)


DAMAGE = {
    "index": zero_the_index,
    "vault": lambda folder: remove(folder / "vault"),
    "packs": lambda folder: remove(folder / "vault/packs"),
    "data": remove,
    "flip": lambda folder: [flip(pack, 0) for pack in packs(folder)],
    "truncate": lambda folder: [os.truncate(pack, CHUNK_BYTES) for pack in packs(folder)],
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_vault_that_breaks_under_its_node_counts_for_no_run_old_or_new(start_cluster, new_job, damage):
    cluster = start_cluster(6, "--slots", 1)
    old = run_until_held_by(cluster, "n5", new_job)
    pid, program = cluster.node("n5")["pid"], new_job()[0].read_bytes()
    DAMAGE[damage](data_dir(cluster, "n5"))

    # Small outputs lie in the index alone. The others are one that n5 has, and so is not sent again.
    for job in [new_job(1000) for _ in range(4)] + [new_job(seed=len(old) - 1)] * 6:
        new = cluster.run(*job)
        assert new.result["acknowledged"], new
        assert len(real_replicas(cluster, new)) == 3 and len(holders(cluster, new.result["run"], program)) >= 3
    wait_until_repaired(cluster, old)

    wait_until(lambda: cluster.node("n5")["ready"], "n5 is back")
    run_until_held_by(cluster, "n5", new_job, count=1)
    counts = metrics(cluster, "n5")
    assert cluster.node("n5")["pid"] == pid and counts["vault_failed"] == 0
    assert counts["damaged_blobs_total" if damage in ("flip", "truncate") else "vault_failures_total"] > 0


@pytest.mark.parametrize("when", ["before the job", "during the job"])
@pytest.mark.parametrize("input_bytes", [4 * CHUNK_BYTES, 24 << 20])
def test_no_run_is_acknowledged_on_a_rotten_copy_of_its_input(start_cluster, compile_program, tmp_path, input_bytes, when):
    cluster, job = start_cluster(3, "--slots", 1), GatedJob(compile_program, tmp_path, input_bytes)
    assert cluster.run(*job.arguments).result["acknowledged"]
    client = job.start_held(cluster) if when == "during the job" else None
    flip_chunk(packs(data_dir(cluster, "n1")), job.data[-CHUNK_BYTES:])
    job.release()
    outcome = client.wait() if client else cluster.run(*job.arguments)
    assert outcome.result["acknowledged"] and len(holders(cluster, outcome.result["run"], job.data)) == 3, outcome


def test_the_last_copy_is_salvaged_from_a_vault_whose_index_is_gone(start_cluster, new_job):
    cluster = start_cluster(8, "--slots", 1)
    before = next(run for run in iter(lambda: cluster.run(*new_job()), None) if {"n5", "n6", "n7"} & set(run.result["replicas"]))
    *lost, last = sorted(before.result["replicas"])
    for node_id in lost:
        cluster.destroy(node_id)
    (data_dir(cluster, last) / "vault/index.db").unlink()
    wait_until_repaired(cluster, [before])


def test_a_copy_that_rots_while_the_other_two_are_down_is_kept_and_mended(start_cluster, new_job, tmp_path):
    cluster, away, rotten = start_cluster(5, "--slots", 1), {"n0", "n1"}, []
    for seed in itertools.count():
        (tmp_path / "data").write_bytes(data := random.Random(seed).randbytes(4 * CHUNK_BYTES))
        run = cluster.run("--input", f"data={tmp_path / 'data'}", *new_job(1000)).result["run"]
        if away < (nodes := holders(cluster, run, data)):
            rotten.append((run, data, *(nodes - away)))
        if len(rotten) == 4:
            break
    for node_id in away:
        cluster.kill(node_id)
    for run, data, last in rotten:
        flip_chunk(packs(data_dir(cluster, last)), data[:CHUNK_BYTES])

    # Repair cannot get those inputs, and goes on with the rest of each run.
    put_off = lambda: sum(map(int, re.findall(r"put off (\d+)", cluster.node_logs())))
    wait_until(lambda: put_off() >= 3 * len(rotten), "repair has tried a few times", REPAIR_S)
    for run, data, last in rotten:
        with VaultReader(data_dir(cluster, last)) as vault:
            assert File.of(data) in vault.pinned(run)
    cluster.up(5, "--slots", 1)
    for run, data, _ in rotten:
        wait_until(lambda: len(holders(cluster, run, data)) >= 3, f"{run} is repaired", REPAIR_S)


def test_a_damaged_input_log_is_copied_afresh_while_its_job_runs(start_cluster, compile_program, tmp_path):
    cluster, job = start_cluster(3, "--slots", 1), GatedJob(compile_program, tmp_path, 1000)
    client, logs = job.start_held(cluster), data_dir(cluster, "n1") / "input-logs"
    log = wait_until(lambda: next((path for path in logs.iterdir() if path.stat().st_size > 50), None), "n1 has the log")
    flip(log, 50)
    wait_until(lambda: set(logs.iterdir()) - {log}, "n1 has another copy", REPAIR_S)
    job.release()
    outcome = client.wait()
    assert outcome.result["acknowledged"] and "input log" in cluster.node_logs(), outcome
    cluster.check("replay", outcome.result["run"])


def test_status_and_metrics_count_the_runs_that_are_short_of_copies(start_cluster, new_job):
    cluster = start_cluster(3, "--slots", 1)
    outcomes = [cluster.run(*new_job()) for _ in range(3)]
    short_by_metrics = lambda *nodes: sum(metrics(cluster, node_id)["runs_short_of_copies"] for node_id in nodes)
    assert "runs short of copies: 0\n" in cluster.check("cluster", "status")

    # Nobody can mend a chunk that is damaged everywhere.
    flip_chunk(cluster.dir.glob("nodes/*/data/vault/packs/*"), outcomes[0].files["words"][:CHUNK_BYTES])
    wait_until(lambda: short_by_metrics("n0", "n1", "n2") == 1, "the metrics show it")
    assert "runs short of copies: 1\n" in cluster.check("cluster", "status")

    cluster.kill("n2")
    assert status(cluster)["runs_short_of_copies"] in (3, None)
    wait_until(lambda: short_by_metrics("n0", "n1") == status(cluster)["runs_short_of_copies"] == 3, "all show")
    cluster.kill("n1")
    assert status(cluster)["runs_short_of_copies"] is None


def test_scrubbing_keeps_to_its_rate_and_goes_on_after_a_restart(start_cluster, new_job):
    cluster = start_cluster(1, "--slots", 1)
    cluster.run(*new_job(48 << 20))
    with open(cluster.dir / "nodes/n0/node.toml", "a") as config:
        config.write("scrub_mib_per_second = 4\n")
    cluster.restart("n0")
    wait_until(lambda: metrics(cluster, "n0")["scrubbed_bytes_total"] > 0, "a pass has begun")
    began, first = time.monotonic(), metrics(cluster, "n0")
    wait_until(lambda: metrics(cluster, "n0")["scrubbed_bytes_total"] > 32 << 20, "most has been read")
    assert (time.monotonic() - began) * (4 << 20) > (24 << 20) - first["scrubbed_bytes_total"]

    cluster.restart("n0")
    counts = wait_until(lambda: (now := metrics(cluster, "n0"))["scrub_passes_total"] and now, "the pass has ended")
    assert counts["scrubbed_bytes_total"] < 40 << 20 and counts["scrub_age_seconds"] < first["scrub_age_seconds"]


def test_a_small_vault_is_not_scrubbed_over_and_over_while_every_slot_is_busy(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1)
    run = cluster.submit(compile_program("int main() { for (volatile bool on = true; on;) {} }"))
    counts = wait_until(lambda: (now := metrics(cluster, "n0"))["scrub_age_seconds"] > 15 and now, "the scrubber rests")
    cluster.check("cancel", run)
    wait_until(lambda: metrics(cluster, "n0")["scrub_passes_total"] > counts["scrub_passes_total"], "it goes on once a slot is free")


def restart_on_own_disk(cluster, node_id, mount, *arguments):
    """Only that node sees the disk. Returns a folder_of for `holders`."""
    folder = cluster.kill(node_id)
    script = f'{mount} "$1" && exec "$0" cluster restart --node {node_id}'
    unshare = ["unshare", "-rm" if os.geteuid() else "-m"]
    subprocess.run([*unshare, "sh", "-c", script, TINE, folder, *arguments], env=cluster.env, check=True)
    seen = Path(f"/proc/{cluster.node(node_id)['pid']}/root{folder}")
    return lambda cluster, name: seen if name == node_id else data_dir(cluster, name)


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_copy_that_its_node_cannot_mend_is_made_elsewhere(start_cluster, new_job):
    cluster = start_cluster(6, "--slots", 1)
    folder_of = restart_on_own_disk(cluster, "n5", "mount -t tmpfs -o size=64m disk")
    before = run_until_held_by(cluster, "n5", lambda: new_job(4 << 20), count=1)[-1]
    for pack in packs(folder_of(cluster, "n5")):
        with open(pack, "r+b") as file:
            file.write(bytes(pack.stat().st_size))
    fill(folder_of(cluster, "n5"))
    wait_until_repaired(cluster, [before], folder_of=folder_of)


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_copy_is_made_elsewhere_if_its_disk_is_too_full_to_record_the_damage(start_cluster, new_job):
    cluster = start_cluster(6, "--slots", 1)
    folder_of = restart_on_own_disk(cluster, "n5", "mount -t tmpfs -o size=64m disk")
    before = run_until_held_by(cluster, "n5", new_job, count=1)[-1]
    folder = folder_of(cluster, "n5")
    # Whatever fills the disk has taken the reserve too, and will take any room that is made.
    (folder / "vault/reserve").rename(folder / "taken")
    fill(folder)
    flip_chunk(packs(folder), before.files["words"][:CHUNK_BYTES])
    run = before.result["run"]
    is_repaired = lambda: fill(folder) and len(holders(cluster, run, before.files["words"], folder_of) - {"n5"}) == 3
    wait_until(is_repaired, f"{run} is repaired", REPAIR_S)


needs_loop_device = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root, for a loop device"
)


def restart_on_image(cluster, node_id, image):
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", image, "64M"], check=True)
    return restart_on_own_disk(cluster, node_id, 'mount -o loop "$2"', image)


@needs_loop_device
def test_the_page_cache_does_not_hide_a_rotten_disk(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(6, "--slots", 1)
    restart_on_image(cluster, "n5", tmp_path / "image")
    for size in itertools.count(2 << 20, CHUNK_BYTES):
        job = GatedJob(compile_program, tmp_path, size)
        run = cluster.run(*job.arguments).result["run"]
        if len(holders(cluster, run, job.data)) == 2:  # The third is n5.
            break
    piece = job.data[CHUNK_BYTES:][:512]
    flip_chunk([tmp_path / "image"], piece)
    assert cluster.run(*job.arguments).result["acknowledged"]
    assert piece in (tmp_path / "image").read_bytes()


@needs_loop_device
def test_copies_that_have_all_rotted_since_they_were_read_abort_a_job_and_never_mislead_it(start_cluster, compile_program, tmp_path):
    """A11, a limit: a submission relies on an earlier reading. The job gets its answer only if the scrubber comes first."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        images = [tmp_path / node_id for node_id in ("n0", "n1", "n2")]
        for image in images:
            restart_on_image(cluster, image.name, image)
        job = GatedJob(compile_program, tmp_path, 2 << 20)
        first = cluster.run(*job.arguments)
        flip_chunk(images, job.data[CHUNK_BYTES:][:512])
        again = cluster.run(*job.arguments)
        assert (again.code, again.stdout.splitlines()[1:]) in [(4, []), (0, first.stdout.splitlines()[1:])], again  # After its clock.


@needs_loop_device
def test_a_node_whose_disk_fails_says_so_is_repaired_around_and_returns_with_the_disk(start_cluster, new_job, tmp_path):
    cluster = start_cluster(6, "--slots", 1)
    folder_of = restart_on_image(cluster, "n5", tmp_path / "image")
    old, pid = run_until_held_by(cluster, "n5", new_job), cluster.node("n5")["pid"]
    ext4_shutdown, without_flushing = 0x8004587D, struct.pack("I", 2)
    disk = os.open(folder_of(cluster, "n5"), os.O_RDONLY)
    fcntl.ioctl(disk, ext4_shutdown, without_flushing)
    os.close(disk)

    new = [cluster.run(*new_job()) for _ in range(4)]
    assert all(outcome.result["acknowledged"] and "n5" not in outcome.result["replicas"] for outcome in new)
    wait_until_repaired(cluster, old)
    assert cluster.node("n5")["health"] == "failed" and not cluster.node("n5")["ready"]
    assert "Input/output error" in cluster.check("cluster", "status") and "vault has failed" in cluster.node_logs()
    assert metrics(cluster, "n5")["vault_failed"] == 1

    shutil.copy(tmp_path / "image", tmp_path / "mended")
    remount = 'umount -l "$0" && mount -o loop "$1" "$0"'
    subprocess.run(["nsenter", f"-m/proc/{pid}/ns/mnt", "sh", "-c", remount, data_dir(cluster, "n5"), tmp_path / "mended"], check=True)
    wait_until(lambda: cluster.node("n5")["ready"] and cluster.node("n5")["health"] == "ok", "n5 is back")
    assert len(real_replicas(cluster, run_until_held_by(cluster, "n5", new_job, 1)[-1], folder_of=folder_of)) == 3
    assert cluster.node("n5")["pid"] == pid


def test_a_wrong_byte_in_the_index_of_tine_home_changes_nothing(tine, new_job):
    before = tine.run(*new_job(1000))
    flip_chunk([tine.home / "vault/index.db"], before.files["words"][:64])
    tine.check("rm", tine.run(*new_job()).result["run"])
    assert tine.wait(before.result["run"]).answer == before.answer


def test_a_ruined_page_in_the_index_of_tine_home_is_named_and_the_rest_salvaged(tine, new_job):
    ruined, *others = [tine.run(*new_job(20_000)) for _ in range(3)]
    index = tine.home / "vault/index.db"
    index.write_bytes(index.read_bytes().replace(ruined.files["words"][10_000:][:16], bytes(16)))
    outcome = tine.wait(ruined.result["run"])
    assert outcome.code != 0 and "damaged" in outcome.stderr, outcome
    assert all(tine.wait(other.result["run"]).answer == other.answer for other in others)
    assert tine.run(*new_job(20_000, seed=0)).answer == ruined.answer == tine.wait(ruined.result["run"]).answer


def test_a_node_keeps_out_of_the_data_folder_of_another(start_cluster):
    cluster = start_cluster(4, "--slots", 1)
    cluster.kill("n3")
    file = cluster.dir / "nodes/n3/node.toml"
    file.write_text(re.sub("data_dir = .*", "data_dir = '../n2/data'", file.read_text()))
    refused = cluster("cluster", "restart", "--node", "n3")
    assert refused.code != 0 and "another node is using" in refused.stderr, refused
    assert cluster.node("n2")["health"] != "failed"


def test_packs_that_are_missing_on_every_holder_for_a_while_are_taken_back(start_cluster, new_job, tmp_path):
    cluster = start_cluster(3)
    before = cluster.run(*new_job())
    packs = list(cluster.dir.glob("nodes/*/data/vault/packs/*"))

    def is_acknowledged():
        return json.loads(cluster.check("ls", "--json"))[0]["acknowledged"]

    cluster.down()
    for number, pack in enumerate(packs):
        pack.rename(tmp_path / f"pack{number}")
    cluster.up(3)
    wait_until(lambda: not is_acknowledged(), "the loss is known")
    for number, pack in enumerate(packs):
        (tmp_path / f"pack{number}").rename(pack)
    wait_until(is_acknowledged, "they are taken back")
    after = cluster.wait(before.result["run"])
    assert after.answer == before.answer and after.files == before.files, after


def test_a_node_mends_a_bounded_number_of_runs_at_once(start_cluster, new_job, tmp_path):
    """For its memory's sake. Without etcd there is no repair, so all that it fetches is its own mending."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 2, *site.flags)
        with ThreadPoolExecutor(4) as pool:
            assert {outcome.code for outcome in pool.map(lambda job: cluster.run(*job), [new_job(CHUNK_BYTES) for _ in range(140)])} == {0}
        site.kill(0)
        for pack in packs(data_dir(cluster, "n0")):
            pack.unlink()
        log = cluster.dir / "nodes/n0/log"
        wait_until(lambda: len(set(re.findall(r"run (\w+): mended", log.read_text()))) == 140, "every run is mended")
        assert max(map(int, re.findall(r"fetched (\d+) files", log.read_text()))) <= 128 + 1  # Their outputs, and the program.
