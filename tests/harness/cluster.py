"""A cluster on this host."""

import contextlib
import json
import os
import signal

from harness.command import Tine


class Cluster(Tine):
    """A Tine whose commands all go to one local cluster. Leaving a `with` block stops its nodes, come what may."""

    def __init__(self, folder):
        super().__init__(folder)
        self.dir = self.folder / "cluster"
        self.env["TINE_CLUSTER"] = str(self.dir)

    def __exit__(self, *_):
        super().__exit__()
        try:
            self("cluster", "down", "--cluster", self.dir, timeout_s=60)
        finally:
            self._kill_leftovers()

    def up(self, nodes, *flags):
        self.check("cluster", "up", "--cluster", self.dir, "--nodes", nodes, *flags)
        return self

    def down(self):
        self.check("cluster", "down", "--cluster", self.dir)

    def restart(self, node_id):
        self.check("cluster", "restart", "--cluster", self.dir, "--node", node_id)

    def nodes(self):
        """The entries of `cluster status`. `os.killpg(node["pid"], ...)` signals all that a node runs."""
        return json.loads(self.check("cluster", "status", "--cluster", self.dir, "--json"))["nodes"]

    def _kill_leftovers(self):
        """A node and its etcd name this cluster's private folder on their command lines, even if `up` broke down."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as command_line:
                if os.fsencode(f"{self.dir}/") in command_line.read():
                    os.kill(int(pid), signal.SIGKILL)
