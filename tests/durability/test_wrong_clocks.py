"""One node whose time of day is wrong costs no run and no job."""

import os
import shutil
import signal

import pytest

from harness.build import REPO, compile_tool
from harness.etcd import SiteEtcd
from harness.forgetting import all_ready, back_up, data_of, restart_together
from harness.processes import wait_until

DAY_S = 86400
COUNTS_DOWN = r"""
#include <tine/tine.h>
int main() {
  for (int round = 0; round < 100; ++round) {
    tine::parallel_for(1, [](std::size_t) { for (volatile int spin = 0; spin < 10'000'000; spin = spin + 1) continue; });
  }
}
"""


class Clock:
    """The time of day of the processes that are started with `env`."""

    def __init__(self, link, offset_s):
        self._link = link
        preload = compile_tool(REPO / "tests/promises/wrong_clock.cc", "-shared", "-fPIC")
        self.env = {"LD_PRELOAD": str(preload), "WRONG_CLOCK": str(link)}
        self.set(offset_s)

    def set(self, offset_s):
        self._link.unlink(missing_ok=True)
        self._link.symlink_to(str(offset_s))


@pytest.fixture
def job(compile_program, tmp_path):
    (tmp_path / "data").write_bytes(bytes(range(256)) * 4096)
    return "--input", f"data={tmp_path / 'data'}", compile_program(REPO / "tests/faults/checksum.cc")


def test_an_old_run_that_is_imported_is_kept_for_its_whole_time(start_cluster, job, tmp_path):
    cluster, clock = start_cluster(3, "--slots", 1), Clock(tmp_path / "clock", -10 * DAY_S)
    exports = [tmp_path / f"export{index}" for index in range(3)]
    for export in exports:
        old = cluster.run(*job, env=clock.env).result["run"]
        cluster.check("export", old, export)
        cluster.check("rm", old)  # So that its import makes a new run.
    cluster.check("cluster", "restart", "--node", "n0", env=clock.env)

    def import_through_n0(export):
        run = cluster.check("import", export).strip()
        if f"[n0] [info] run {run}: ok" in cluster.node_logs():
            return run
        cluster.check("rm", run)  # Or the next import would only find it.
        return None

    imported = [wait_until(lambda: import_through_n0(export), "n0 settles one") for export in exports]
    assert len(set(imported)) == 3
    clock.set(0)
    cluster.check("cluster", "retain", "--days", 1, "--bin-days", 1 / DAY_S)
    for _ in range(3):
        cluster.check("rm", removed := cluster.run(*job).result["run"])
        wait_until(lambda: f"run {removed}: purged" in cluster.node_logs(), "the runs are swept")
    assert [cluster.wait(run).code for run in imported] == [0, 0, 0]


def test_a_new_lead_whose_clock_is_ahead_does_not_use_up_the_timeout(start_cluster, compile_program, tmp_path):
    cluster, clock = start_cluster(3, "--slots", 1), Clock(tmp_path / "clock", DAY_S)
    run = cluster.submit("--timeout", 3600, compile_program(COUNTS_DOWN))
    cluster.check("cluster", "restart", "--node", cluster.lead_of(run), env=clock.env)
    outcome = cluster.wait(run)
    assert outcome.code == 0, outcome


def await_sweeps(cluster, compile_program):
    """Runs that fail are to expire at once. Each shard of the table has its own sweep, so one is needed in each."""
    fails, shards = compile_program("int main() { return 1; }"), {}
    while len(shards) < 8:
        run = cluster.submit(fails)
        shards[int(run, 16) % 8] = run
    wait_until(lambda: all(f"run {run}: expired" in cluster.node_logs() for run in shards.values()), "all are swept")


def test_a_run_does_not_expire_early_by_a_clock_that_its_client_and_its_lead_share(start_cluster, job, compile_program, tmp_path):
    cluster, clock = start_cluster(3, "--slots", 1), Clock(tmp_path / "clock", -30 * DAY_S)
    cluster.check("cluster", "restart", "--node", "n0", env=clock.env)
    run = wait_until(lambda: cluster.lead_of(new := cluster.run(*job, env=clock.env).result["run"]) == "n0" and new, "n0 leads one")
    clock.set(0)
    cluster.check("cluster", "retain", "--days", 7, "--not-ok-days", 1 / DAY_S)
    await_sweeps(cluster, compile_program)
    assert cluster.wait(run).code == 0


def test_a_run_that_is_removed_by_a_slow_clock_alone_waits_in_the_bin(start_cluster, job, compile_program, tmp_path):
    cluster, clock = start_cluster(3, "--slots", 1), Clock(tmp_path / "clock", 0)
    cluster.check("cluster", "restart", "--node", "n0", env=clock.env)
    before = cluster.run(*job)
    silent = [cluster.node(node)["pid"] for node in ("n1", "n2")]
    clock.set(-8 * DAY_S)
    for pid in silent:
        os.kill(pid, signal.SIGSTOP)  # Their members of etcd go on.
    removed = cluster("rm", before.result["run"])
    for pid in silent:
        os.kill(pid, signal.SIGCONT)
    clock.set(0)
    assert removed.code == 0, removed
    wait_until(lambda: all_ready(cluster), "the nodes are back")
    cluster.check("cluster", "retain", "--days", 7, "--not-ok-days", 1 / DAY_S)
    await_sweeps(cluster, compile_program)
    cluster.check("bin", "restore", before.result["run"])
    assert cluster.wait(before.result["run"]).answer == before.answer


def test_a_run_that_is_put_back_does_not_expire_by_its_leads_slow_clock(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster, clock = start_cluster(3, "--slots", 1, *site.flags), Clock(tmp_path / "clock", -30 * DAY_S)
        cluster.check("cluster", "restart", "--node", "n0", env=clock.env)
        quiet = compile_program("int main() {}")  # With no input log, its holders are not told to read its entry.
        run = wait_until(lambda: cluster.lead_of(new := cluster.run(quiet, env=clock.env).result["run"]) == "n0" and new, "n0 leads one")
        site.kill(0)
        clock.set(0)
        shutil.rmtree(site.data_dir(0))
        site.start()
        wait_until(lambda: cluster("ls").code == 0, "the runs have been put back")
        cluster.check("cluster", "retain", "--days", 7, "--not-ok-days", 1 / DAY_S)
        await_sweeps(cluster, compile_program)
        assert cluster.wait(run).code == 0


def test_two_old_disks_do_not_bring_back_a_shorter_retention(start_cluster, job, compile_program, tmp_path):
    cluster, nodes = start_cluster(3, "--slots", 1), ("n0", "n1", "n2")
    user = cluster.new_folder()
    shutil.copy(cluster.dir / "cluster.toml", user)
    shutil.copytree(cluster.dir / "credentials", user / "credentials")
    cluster.down()
    for node_id in nodes:  # As on real hosts, where the administrator's commands do not reach their files.
        folder = cluster.dir / "nodes" / node_id
        shutil.copy(folder / "cluster.toml", folder / "given.toml")
        (folder / "node.toml").write_text((folder / "node.toml").read_text() + '\ncluster = "given.toml"\n')
    cluster.up(3)

    def retain(days, *node_ids):
        cluster.check("cluster", "retain", "--days", days, "--not-ok-days", 1 / DAY_S)
        copies = [data_of(cluster, node_id) / "cluster.toml" for node_id in node_ids]
        latest = (cluster.dir / "cluster.toml").read_text()
        wait_until(lambda: all(copy.exists() and copy.read_text() == latest for copy in copies), "they have saved it")

    retain(1, *nodes)
    run = cluster.run(*job).result["run"]
    cluster.kill("n2")
    put_back = back_up(cluster, ["n0", "n1"])
    retain(30, "n0", "n1")
    cluster.down()
    put_back()
    later = Clock(tmp_path / "clock", 2 * DAY_S)
    for running in [cluster.start("cluster", "restart", "--node", node_id, env=later.env) for node_id in nodes]:
        assert running.wait().code == 0
    cluster.env["TINE_CLUSTER"] = str(user)
    wait_until(lambda: cluster("ls").code == 0, "etcd has been proved")
    await_sweeps(cluster, compile_program)
    assert cluster.wait(run).code == 0


def test_nodes_that_keep_a_shorter_retention_which_etcd_forgot_expire_no_run(start_cluster, job, compile_program, tmp_path):
    """Each of two copies of the administrator's folder has made a first change. The nodes were away with the earlier."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        file = cluster.dir / "cluster.toml"

        def retain(days):
            cluster.check("cluster", "retain", "--days", days, "--not-ok-days", 1 / DAY_S)
            return file.read_text()

        def stop_with(configuration):
            cluster.down()
            for copy in cluster.dir.glob("**/cluster.toml"):
                copy.write_text(configuration)

        first = file.read_text()
        site.back_up()
        forgotten = retain(1 / DAY_S)
        stop_with(first)
        site.restore()
        cluster.up(3)
        present = retain(30)
        run = cluster.run(*job).result["run"]
        stop_with(forgotten)
        file.write_text(present)
        restart_together(cluster, "n0", "n1", "n2")
        await_sweeps(cluster, compile_program)
        assert cluster.wait(run).code == 0


def test_a_run_that_is_restored_by_a_slow_clock_alone_does_not_expire_again(start_cluster, job, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    slow, others = (Clock(tmp_path / name, -30 * DAY_S) for name in ("slow", "others"))
    for node_id, clock in ("n0", slow), ("n1", others), ("n2", others):
        cluster.check("cluster", "restart", "--node", node_id, env=clock.env)
    run = cluster.run(*job, env=others.env).result["run"]
    others.set(0)
    cluster.check("rm", run)
    silent = [cluster.node(node)["pid"] for node in ("n1", "n2")]
    for pid in silent:
        os.kill(pid, signal.SIGSTOP)  # Their members of etcd go on.
    restoring = cluster.start("bin", "restore", run)
    wait_until(lambda: "restored from the bin" in cluster.node_logs() or restoring.process.poll() is not None, "n0 has decided")
    for pid in silent:
        os.kill(pid, signal.SIGCONT)
    has_succeeded = restoring.wait().code == 0
    slow.set(0)
    wait_until(lambda: all_ready(cluster), "the nodes are back")
    if not has_succeeded:
        cluster.check("bin", "restore", run)
    cluster.check("cluster", "retain", "--days", 7, "--not-ok-days", 1 / DAY_S)
    await_sweeps(cluster, compile_program)
    assert cluster.wait(run).code == 0


@pytest.mark.parametrize("later", ["retain", "drain"])
def test_the_retention_that_was_last_asked_for_outlasts_a_configuration_of_another_history(start_cluster, job, compile_program, tmp_path, later):
    """The configuration with the shorter retention has had more changes, so it prevails."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, "--slots", 1, *site.flags)
        file = cluster.dir / "cluster.toml"
        retain = lambda days: cluster.check("cluster", "retain", "--days", days, "--not-ok-days", 1 / DAY_S)

        def change_twice():
            cluster.check("cluster", "drain", "--node", "n3")
            cluster.check("cluster", "resume", "--node", "n3")

        def restart_with(configuration, restore=lambda: None):
            cluster.down()
            restore()
            for copy in cluster.dir.glob("**/cluster.toml"):
                copy.write_text(configuration)
            cluster.up(4)

        retain(1 / DAY_S)
        first = file.read_text()
        site.back_up()
        if later == "retain":
            change_twice()
            forgotten = file.read_text()
            restart_with(first, site.restore)
            retain(30)
            restart_with(forgotten)
        else:
            retain(30)
            restart_with(first, site.restore)
            change_twice()
        run = cluster.run(*job).result["run"]
        await_sweeps(cluster, compile_program)
        assert cluster.wait(run).code == 0
        assert "ok runs are kept for 30 days" in cluster.check("cluster", "retain")
