"""What a local cluster's nodes and its etcd use, read from /proc, from `cluster status` and from etcd's metrics."""

import contextlib
import dataclasses
import os
import re
import ssl
import time
import tomllib
import urllib.request
from pathlib import Path

from harness.processes import descendants

MB = 1e6


@dataclasses.dataclass
class Usage:
    cpu_s: float = 0
    resident_bytes: int = 0  # The executable and the libraries count in full, though all nodes share them.
    threads: int = 0

    def add(self, fields):
        """`fields`: those of /proc/PID/stat, from the state on."""
        self.cpu_s += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")  # With the children that have ended.
        self.threads += int(fields[17])
        self.resident_bytes += int(fields[21]) * os.sysconf("SC_PAGESIZE")


def usage_of(nodes):
    """Returns a Usage for each node, with its sandboxes, and one for all of etcd. Those of other hosts are zeros."""
    each, etcd = [Usage() for _ in nodes], Usage()
    for node, usage in zip(nodes, each):
        for pid in [node["pid"], *descendants(node["pid"])] if node["pid"] else []:
            with contextlib.suppress(OSError):
                name, _, fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
                (etcd if name.endswith("(etcd") else usage).add(fields.split())
    return each, etcd


def etcd_traffic(cluster):
    """Requests received, bytes sent to clients and processor seconds so far, by all members together."""
    context = ssl.create_default_context(cafile=cluster.dir / "nodes/n0/credentials/node-authority.pem")
    context.load_cert_chain(cluster.dir / "nodes/n0/credentials/identity.pem")
    context.check_hostname = False
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    members = tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"]
    text = "".join(opener.open(f"https://{member['client']}/metrics", timeout=30).read().decode() for member in members)
    names = ("grpc_server_msg_received_total", "etcd_network_client_grpc_sent_bytes_total", "process_cpu_seconds_total")
    return [sum(map(float, re.findall(rf"^{name}\b.* (\S+)$", text, re.MULTILINE))) for name in names]


def _gains(before, after, *counters):
    return [sum(new[counter] - old[counter] for counter in counters) for old, new in zip(before, after)]


def measure(cluster, activity):
    """Calls `activity`, and returns the figures of that time. Asking the nodes costs CPU time, which is left out."""
    nodes, (requests, etcd_bytes, etcd_s) = cluster.nodes(), etcd_traffic(cluster)
    usage, _ = usage_of(nodes)
    start = time.monotonic()
    activity()
    seconds = time.monotonic() - start
    usage_after, etcd_after = usage_of(nodes)
    (requests_after, etcd_bytes_after, etcd_s_after), nodes_after = etcd_traffic(cluster), cluster.nodes()

    messages = sorted(_gains(nodes, nodes_after, "messages_sent", "messages_received"))
    sizes = sorted(_gains(nodes, nodes_after, "bytes_sent", "bytes_received"))
    connections = sorted(node["connections"] for node in nodes_after)
    resident = sorted(node.resident_bytes for node in usage_after)
    return {
        "seconds": seconds,
        "node_cores": sum(new.cpu_s - old.cpu_s for old, new in zip(usage, usage_after)) / seconds,
        "most_resident_mb": resident[-1] / MB,
        "median_resident_mb": resident[len(nodes) // 2] / MB,
        "mean_threads": sum(node.threads for node in usage_after) / len(nodes),
        "most_messages": messages[-1],
        "median_messages": messages[len(nodes) // 2],
        "most_mb": sizes[-1] / MB,
        "median_mb": sizes[len(nodes) // 2] / MB,
        "most_connections": connections[-1],
        "median_connections": connections[len(nodes) // 2],
        "etcd_cores": (etcd_s_after - etcd_s) / seconds,
        "etcd_requests_per_s": (requests_after - requests) / seconds,
        "etcd_sent_kb_per_s": (etcd_bytes_after - etcd_bytes) / 1000 / seconds,
        "etcd_resident_mb": etcd_after.resident_bytes / MB,
    }
