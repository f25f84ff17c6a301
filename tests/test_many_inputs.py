"""A job whose arguments and inputs are too many for its entry in etcd is kept as safely as any other."""

import json

import pytest

from harness.processes import wait_until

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
