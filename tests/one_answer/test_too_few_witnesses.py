"""Nothing is believed on the word of fewer disks than may be old or lost."""

from harness.build import BUILD
from harness.etcd import SiteEtcd
from harness.forgetting import assert_cannot_tell, assert_kept, back_up, restart_together
from harness.grown import Growing
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "512M"


def test_a_lone_member_with_an_old_disk_is_not_believed_after_an_interrupted_add(start_cluster):
    growing = Growing(start_cluster, 1, 2, *SMALL)
    cluster = growing.cluster
    growing.name_the_rest()

    def start_others():
        return [cluster.start("node", "--config", cluster.dir / "nodes" / name / "node.toml") for name in ("n1", "n2")]

    others = start_others()
    wait_until(lambda: all(node["ready"] for node in cluster.nodes()), "the nodes are ready")
    put_back = back_up(cluster, ["n0"])
    before = cluster.run(HELLO)
    assert before.result["acknowledged"], before
    for node in others:
        node.kill()
    cluster.kill("n0")
    put_back()
    cluster.start("node", "--config", cluster.dir / "nodes/n0/node.toml")
    wait_until(lambda: "waits for n1, n2" in cluster("cluster", "status").stdout, "n0 says for whom it waits")
    assert_cannot_tell(cluster, [["ls"]], "n1")

    start_others()
    wait_until(lambda: before.result["run"] in cluster("ls").stdout, "the run is put back")
    assert_kept(cluster, before)


def short_runs(cluster):
    return cluster("cluster", "status").stdout.partition("runs short of copies: ")[2].split()[:1]


def test_a_run_that_is_lost_on_all_its_holders_can_be_imported(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "site") as etcd:
        cluster = start_cluster(3, *SMALL, *etcd.flags)
        before = cluster.run(HELLO)
        run = before.result["run"]
        cluster.check("export", run, tmp_path / "exported")
        for node in cluster.nodes():
            cluster.destroy(node["id"])
        restart_together(cluster, "n0", "n1", "n2")
        assert cluster.wait(run).code == 4 and short_runs(cluster) == ["1"]

        assert cluster.check("import", tmp_path / "exported").strip() == run
        assert short_runs(cluster) == ["0"]
        assert_kept(cluster, before)
