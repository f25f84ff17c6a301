"""After a purge, no file of any node has a byte of the run's program or inputs."""

import contextlib
import random

from harness.forgetting import data_of
from harness.gated import GATED_TESTS, GatedJob
from harness.processes import wait_until

SMALL = "--slots", 1, "--memory", "256M"
SECRET = random.Random(1).randbytes(32)


def files_with_secret(folder):
    found = []
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if "etcd" not in file.parts and SECRET in file.read_bytes():
                found.append(str(file.relative_to(folder)))
    return found


def is_clean(folder):
    with contextlib.suppress(FileNotFoundError):  # A folder went while it was being listed.
        return not files_with_secret(folder)
    return False


def purge(cluster, run):
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)


def ruin_index(folder):
    with open(folder / "vault/index.db", "r+b") as index:
        index.write(b"\x55" * 4096)


def test_a_large_program_leaves_the_cache_of_a_node_that_missed_the_purge(start_cluster, compile_program, tmp_path):
    (tmp_path / "design").write_bytes(SECRET * 2 + bytes(17 << 20))
    program = compile_program(f'asm(R"(.pushsection .rodata; .incbin "{tmp_path}/design"; .popsection)"); int main() {{}}')
    cluster = start_cluster(4, *SMALL)
    run = cluster.run(program).result["run"]
    lead = cluster.lead_of(run)
    assert files_with_secret(cluster.kill(lead) / "programs")
    purge(cluster, run)
    cluster.restart(lead)
    wait_until(lambda: is_clean(cluster.dir), "no node has the program")


def test_a_small_input_leaves_the_index_and_its_log(start_cluster, compile_program, tmp_path):
    (tmp_path / "design.sv").write_bytes(SECRET)
    cluster, program = start_cluster(3, *SMALL), compile_program("int main() {}")
    kept, run = (cluster.run(*flags, program).result["run"] for flags in ([], ["--input", tmp_path / "design.sv"]))
    assert files_with_secret(cluster.dir)
    purge(cluster, run)
    wait_until(lambda: is_clean(cluster.dir), "no node has the input")
    cluster.check("replay", kept)


def test_a_small_input_leaves_the_index_that_a_salvage_put_aside(tine, compile_program, tmp_path):
    (tmp_path / "design.sv").write_bytes(SECRET)
    program = compile_program("int main() {}")
    kept, run = (tine.run(*flags, program).result["run"] for flags in ([], ["--input", tmp_path / "design.sv"]))
    ruin_index(tine.home)
    assert "was damaged" in tine("ls").stderr
    assert any(name.startswith("vault.damaged-") for name in files_with_secret(tine.home))
    tine.check("rm", run)
    assert files_with_secret(tine.home) == []
    tine.check("replay", kept)


def test_a_checkpoint_leaves_a_node_that_missed_the_end_of_its_run(start_cluster, compile_program):
    cluster = start_cluster(5, *SMALL)
    job = GatedJob(cluster, compile_program(GATED_TESTS), tests=2, gate=0)
    others = {node["id"] for node in cluster.nodes()} - {cluster.lead_of(job.run)}

    def keepers():
        return [node for node in others if any(data_of(cluster, node).glob(f"checkpoints/{job.run}.0"))]

    away = wait_until(keepers, "another node has a checkpoint")[0]
    cluster.kill(away)
    job.finish()
    purge(cluster, job.run)
    assert away in keepers()
    cluster.restart(away)
    wait_until(lambda: not keepers(), "no node has a checkpoint")
