"""A client chooses its run's id, and the files that it names. That gives it no hold on another's run."""

import contextlib
import json
import shutil
from pathlib import Path

import pytest

from harness import intruder
from harness.build import compile_tool
from harness.cluster import Cluster
from harness.command import Tine
from harness.forgetting import data_of, restart_together
from harness.intruder import Intruder, Refused
from harness.processes import wait_until

SAYS = "#include <cstdio>\nint main(int, char** argv) { puts(argv[1]); }"
ENDLESS = "int main() { for (volatile int i;;) i = 0; }"
SETTING = """
#include <tine/tine.h>
#include <cstdlib>
#include <vector>
volatile int setting;
int main(int, char** argv) {
  setting = atoi(argv[1]);
  std::vector<long> sums(16);
  tine::parallel_for(sums.size(), [&](std::size_t i) {
    for (long k = 0; k < 1'000'000'000; ++k) sums[i] += setting;  // So long that an excerpt is looked for.
  });
}
"""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "farm") as cluster:
        yield cluster


def start(cluster, nodes):
    cluster.up(nodes, "--slots", 1, "--memory", "256M")
    for user in "alice", "mallory":
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", user, "--group", "team")
    return Intruder(cluster, "mallory")


def as_user(cluster, user):
    return {"env": {"TINE_CLUSTER": str(cluster.dir / "users" / user)}}


def lose_etcd(cluster):
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):
        shutil.rmtree(folder)


def import_under(mallory, own, run):
    mallory.submit(intruder.spec(own.program), own.holders, run=run, results=own.results)


@pytest.mark.parametrize("where", ["home", "cluster"])
def test_a_job_that_draws_a_taken_id_gets_another(where, cluster, tmp_path, compile_program):
    unlucky = {"LD_PRELOAD": str(compile_tool(Path(__file__).parents[1] / "harness/same_draws.cc", "-shared", "-fPIC"))}
    program = compile_program(SAYS)
    with Tine(tmp_path / "alone") as alone:
        tine = alone if where == "home" else cluster.up(1, "--slots", 1)
        outcomes = {word: tine.run(program, "--", word, env=unlucky) for word in ("first", "second")}
        for word, outcome in outcomes.items():
            assert outcome.stdout == tine.wait(outcome.result["run"]).stdout == word + "\n", outcome


def test_a_job_that_draws_the_id_of_a_purged_run_gets_another(cluster, compile_program):
    unlucky = {"LD_PRELOAD": str(compile_tool(Path(__file__).parents[1] / "harness/same_draws.cc", "-shared", "-fPIC"))}
    program = compile_program(SAYS)
    cluster.up(1, "--slots", 1)
    cluster.check("rm", cluster.run(program, "--", "first", env=unlucky).result["run"])
    cluster.check("bin", "purge", "--all")
    assert cluster.check("run", program, "--", "second", env=unlucky) == "second\n"


def test_an_excerpt_of_another_job_or_log_is_not_believed(cluster, compile_program):
    mallory = start(cluster, 1)
    run = cluster.run("--seed", 1, compile_program(SETTING, "-g"), "--", 1, **as_user(cluster, "alice")).result["run"]
    entry = mallory.fetch(run)
    no_log = (0, bytes(32))
    for forged in {"arguments": ["666"], "given_log": no_log}, {"arguments": ["1"]}:
        with pytest.raises(Refused, match="must have the job and the input log"):
            mallory.submit(intruder.spec(entry.program, excerpt_of=run, **forged), entry.holders)

    # A true one that fails to be stored has been named all the same, and leaves its id free for any job.
    with pytest.raises(Refused):
        mallory.submit(intruder.spec(entry.program, ["1"], given_log=(1, bytes(32)), excerpt_of=run), entry.holders, run="f" * 15)
    cluster.wait(mallory.submit(intruder.spec(entry.program, ["666"]), entry.holders, run="f" * 15))
    shown = cluster.check("debug", run, "--task", "0.5", "--", "-batch", "-ex", "print setting")
    assert "$1 = 1\n" in shown


def test_no_result_can_be_planted_under_the_id_of_a_running_job(cluster, compile_program):
    mallory = start(cluster, 3)
    own = mallory.fetch(cluster.run(compile_program(SAYS), "--", "forged", **as_user(cluster, "mallory")).result["run"])
    run = cluster.submit(compile_program(ENDLESS), **as_user(cluster, "alice"))
    cluster.lead_of(run)
    with pytest.raises(Refused, match="id is another's"):
        import_under(mallory, own, run)
    lose_etcd(cluster)
    cluster.up(3)
    wait_until(lambda: cluster("ls").code == 0, "the nodes have put their runs back")
    assert cluster.wait(run).result["status"] == "aborted"


def test_while_a_node_is_unheard_only_ids_that_are_surely_new_are_taken(cluster, compile_program):
    mallory, program = start(cluster, 6), compile_program(SAYS)
    own = mallory.fetch(cluster.run(program, "--", "forged", **as_user(cluster, "mallory")).result["run"])
    early = [node["id"] for node in cluster.nodes() if node["etcd"]]
    lose_etcd(cluster)
    restart_together(cluster, *early)
    wait_until(lambda: sum(bool(node.get("ready")) for node in cluster.nodes()) == len(early), "those are ready")

    perhaps_on_the_last_node = "abcdef012345678"
    with pytest.raises(Refused, match="cannot tell yet"):
        import_under(mallory, own, perhaps_on_the_last_node)
    with pytest.raises(Refused, match="id is another's, or may be"):
        mallory.submit(intruder.spec(own.program, ["forged"]), own.holders, run=perhaps_on_the_last_node)
    assert cluster.run(program, "--", "new", **as_user(cluster, "alice")).stdout == "new\n"


def test_only_the_administrator_can_import_under_the_id_of_a_run_that_may_be_lost(cluster, compile_program, tmp_path):
    start(cluster, 3)
    run = cluster.run(compile_program(SAYS), "--", "lost", **as_user(cluster, "alice")).result["run"]
    cluster.check("export", run, tmp_path / "export")
    lose_etcd(cluster)
    for node in "n0", "n1", "n2":
        shutil.rmtree(data_of(cluster, node) / "vault")
    cluster.up(3)
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard")

    other = cluster.check("import", tmp_path / "export", **as_user(cluster, "mallory")).strip()
    assert other != run and cluster.wait(other).stdout == "lost\n"
    assert cluster("wait", run).code == 4
    assert cluster.check("import", tmp_path / "export").strip() == run


def test_a_user_imports_a_removed_run_though_runs_may_be_lost(cluster, compile_program, tmp_path):
    start(cluster, 3)
    lose_etcd(cluster)
    for node in "n0", "n1", "n2":
        shutil.rmtree(data_of(cluster, node) / "vault")
    cluster.up(3)
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
    alice = as_user(cluster, "alice")
    run = cluster.run(compile_program(SAYS), "--", "kept", **alice).result["run"]
    cluster.check("export", run, tmp_path / "export")
    cluster.check("rm", run)
    assert cluster.wait(cluster.check("import", tmp_path / "export", **alice).strip()).stdout == "kept\n"


def test_a_job_that_names_anothers_input_with_other_sizes_does_not_stall_its_repair(cluster, compile_program, tmp_path):
    mallory, chunk_bytes, chunks = start(cluster, 5), 64 << 10, 64
    (tmp_path / "netlist").write_bytes(b"".join(bytes([place]) * chunk_bytes for place in range(chunks)))
    job = "--input", f"netlist={tmp_path / 'netlist'}", compile_program(SAYS), "--", "alice"
    run = cluster.run(*job, cwd=tmp_path, **as_user(cluster, "alice")).result["run"]
    entry = mallory.fetch(run)
    netlist = entry.inputs["netlist"]
    prefixes = {f"{count:03}": (count * chunk_bytes, netlist[1]) for count in range(1, chunks)}
    holders = entry.holders | dict.fromkeys(prefixes.values(), entry.holders[netlist])
    first_of_its_shard = f"{int(run, 16) % 8 + 8:012x}"
    with contextlib.suppress(Refused):
        cluster.wait(mallory.submit(intruder.spec(entry.program, ["x"], prefixes), holders, run=first_of_its_shard))

    lost = max(entry.holders[netlist])
    cluster.kill(f"n{lost}")

    def is_repaired():
        try:
            return lost not in mallory.find(run).holders[netlist]
        except Refused:
            return False

    wait_until(is_repaired, "the input is on three live nodes", 50)


def test_a_name_and_a_time_are_bounded(cluster, compile_program):
    mallory, program = start(cluster, 1), compile_program(SAYS)
    refusal = cluster("submit", "--name", "x" * 257, program)
    assert refusal.code == 2 and "256 bytes" in refusal.stderr, refusal
    entry = mallory.find(cluster.run("--name", "x" * 256, program, "--", "x", **as_user(cluster, "mallory")).result["run"])
    for options, bound in ({"name": "x" * 257}, "256 bytes"), ({"submit_ms": -1}, "1970"):
        with pytest.raises(Refused, match=bound):
            mallory.submit(intruder.spec(entry.program, **options), entry.holders)
    assert len(json.loads(cluster.check("ls", "--json"))) == 1

    never_expiring = mallory.submit(intruder.spec(entry.program, ["x"], submit_ms=1 << 60), entry.holders)
    assert mallory.find(never_expiring).submit_ms < entry.submit_ms + 3600_000


def test_an_import_cannot_lengthen_the_list_of_runs_by_the_task_that_it_blames(cluster, compile_program):
    mallory = start(cluster, 1)
    own = mallory.fetch(cluster.run(compile_program(SAYS), "--", "x", **as_user(cluster, "mallory")).result["run"])
    mallory.submit(intruder.spec(own.program), own.holders, results=own.results, blamed_depth=256)
    with pytest.raises(Refused, match="nested more than 256 deep"):
        mallory.submit(intruder.spec(own.program), own.holders, results=own.results, blamed_depth=100_000)
