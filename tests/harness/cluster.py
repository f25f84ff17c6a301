"""A cluster on this host, or one that somebody else runs."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
from pathlib import Path

from harness.command import Tine
from harness.processes import descendants, is_running, wait_until


def latest_lead(logs, run):
    """The node that claimed the run's latest epoch, by the text of the nodes' logs. None if none has yet."""
    claims = re.findall(rf"\[(n\d+)\] \[info\] run {run}: leading it in epoch (\d+)", logs)
    return max(claims, key=lambda claim: int(claim[1]))[0] if claims else None


class ClusterClient(Tine):
    """A Tine whose commands all go to the cluster that `cluster_dir` describes, wherever its nodes are."""

    def __init__(self, folder, cluster_dir):
        super().__init__(folder)
        self.dir = Path(cluster_dir).resolve()
        self.env["TINE_CLUSTER"] = str(self.dir)

    def nodes(self):
        """The entries of `cluster status`. On this host, `os.killpg(node["pid"], ...)` signals all that a node runs."""
        return json.loads(self.check("cluster", "status", "--cluster", self.dir, "--json"))["nodes"]

    def node(self, node_id):
        return next(entry for entry in self.nodes() if entry["id"] == node_id)

    def metric(self, node_id, name):
        """Not for a cluster with its own network."""
        context = ssl.create_default_context(cafile=self.dir / "credentials/node-authority.pem")
        context.load_cert_chain(self.dir / "credentials/identity.pem")
        with contextlib.closing(http.client.HTTPSConnection(self.node(node_id)["address"], context=context)) as connection:
            connection.request("GET", "/metrics")
            return float(re.search(rf"^{name} (.*)", connection.getresponse().read().decode(), re.MULTILINE)[1])


class Cluster(ClusterClient):
    """A cluster on this host. Leaving a `with` block ends its nodes and their data."""

    def __init__(self, folder):
        super().__init__(folder, Path(folder, "cluster"))

    def __exit__(self, *_):
        super().__exit__()
        try:
            self("cluster", "down", "--kill", "--cluster", self.dir, timeout_s=60)
        finally:
            self._kill_leftovers()
            # pytest keeps its folders, and each member of etcd sets aside over 100 MB. The logs stay.
            for data_dir in self.dir.glob("nodes/*/data"):
                shutil.rmtree(data_dir, ignore_errors=True)

    def up(self, nodes, *flags):
        self.check("cluster", "up", "--cluster", self.dir, "--nodes", nodes, *flags)
        return self

    def down(self):
        """As if every node crashed."""
        self.check("cluster", "down", "--kill", "--cluster", self.dir)

    def restart(self, node_id):
        self.check("cluster", "restart", "--cluster", self.dir, "--node", node_id)

    def node_logs(self):
        return "".join(log.read_text() for log in self.dir.glob("nodes/*/log"))

    def lead_of(self, run):
        return wait_until(lambda: latest_lead(self.node_logs(), run), f"a node leads {run}")

    def kill(self, node_id):
        """Kills all that the node runs, and returns its data folder."""
        node = self.node(node_id)
        processes = [node["pid"], *descendants(node["pid"])]
        os.killpg(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, processes)), f"{node_id} has ended")
        return Path(node["data_dir"])

    def destroy(self, node_id):
        """Kills the node, and takes away its disk."""
        shutil.rmtree(self.kill(node_id))

    def _kill_leftovers(self):
        """A node and its etcd name this cluster's private folder on their command lines, even if `up` broke down."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as command_line:
                if os.fsencode(f"{self.dir}/") in command_line.read():
                    os.kill(int(pid), signal.SIGKILL)
