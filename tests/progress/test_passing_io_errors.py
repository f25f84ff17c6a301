"""An I/O error that passes is not taken for a loss."""

import subprocess

from harness.examples import EXAMPLES
from harness.forgetting import data_of
from harness.processes import wait_until


def test_a_log_that_cannot_be_looked_at_for_a_while_is_not_given_up(start_cluster, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(EXAMPLES / "hello").result["run"]
    tracers = {}
    try:
        for node in cluster.nodes():
            (trace := tmp_path / f"{node['id']}.trace").touch()
            log = data_of(cluster, node["id"]) / "etcd/data/member/wal"
            tracers[trace] = subprocess.Popen(["strace", "-qf", "-o", trace, "-e", "trace=%file", "-e", "inject=%file:error=EIO",
                                               "-P", log, "-p", str(node["pid"])])
        wait_until(lambda: all(trace.read_text().count("INJECTED") >= 3 for trace in tracers), "each node has met the error")
    finally:
        for tracer in tracers.values():
            tracer.terminate()
            tracer.wait()
    assert "giving up this node's log" not in cluster.node_logs() and "has been removed under it" not in cluster.node_logs()
    wait_until(lambda: run in cluster("ls").stdout, "the run is listed")
