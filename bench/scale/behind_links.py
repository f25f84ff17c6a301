"""Runs a command beside a cluster on this host whose nodes are joined by links with a delay and a cap.

    behind_links.py --nodes 4 --slots 2 -- python3 bench/scale/full_size.py --cases clean --scale 0.02 --cluster {}

`{}` stands for the cluster's folder, which is also in TINE_CLUSTER. Each node has a `log` and a `pid` in its folder there.
The links cost about a core for each GB a second that they carry.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import build
from harness.cluster import ClusterClient
from harness.processes import wait_until

UNSHARE = "unshare --map-root-user --net --mount --pid --kill-child --mount-proc".split()
MTU = 60000


def address(host: int) -> str:
    return f"10.9.0.{host + 1}"


def join_hosts(options: argparse.Namespace) -> None:
    """The last one is the client's."""
    line = build.compile_tool(Path(__file__).with_name("delay_line.cc"))
    arguments = map(str, (options.nodes + 1, round(options.round_trip_ms * 500), options.mb_per_s))
    switch = subprocess.Popen([line, *arguments], stdout=subprocess.PIPE)
    if not (switch.stdout and switch.stdout.readline()):
        sys.exit("the links could not be made")
    script = "mount -t tmpfs run /run\n"
    for host in range(options.nodes + 1):
        ip = "ip"
        if host < options.nodes:
            script += f"ip netns add host{host}; ip link set line{host} netns host{host}\n"
            ip = f"ip -n host{host}"
        script += f"{ip} address add {address(host)}/24 dev line{host}\n"
        script += f"{ip} link set lo up; {ip} link set line{host} mtu {MTU} txqueuelen 5000 up\n"
    subprocess.run(["sh", "-ec", script], check=True, env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"})


def start_nodes(options: argparse.Namespace, cluster: Path) -> None:
    hosts = ",".join(map(address, range(options.nodes)))
    sizes = ["--slots", str(options.slots), "--memory", options.memory]
    subprocess.run([build.TINE, "cluster", "init", "--cluster", cluster, "--hosts", hosts, *sizes], check=True, capture_output=True)
    for host in range(options.nodes):
        folder = cluster / f"nodes/n{host}"
        with open(folder / "log", "w") as log:
            command = ["nsenter", f"--net=/run/netns/host{host}", str(build.TINE), "node", "--config", str(folder / "node.toml")]
            (folder / "pid").write_text(str(subprocess.Popen(command, stderr=log, start_new_session=True).pid))
    with ClusterClient(cluster.parent, cluster) as client:
        wait_until(lambda: all(node["state"] == "up" and node["ready"] for node in client.nodes()), "every node is ready")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--memory", default="2G", help="for each node")
    parser.add_argument("--round-trip-ms", type=float, default=2)
    parser.add_argument("--mb-per-s", type=float, default=300, help="for each node, each way")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    if not options.inside:
        # All that is started in the namespaces ends with their first process.
        with tempfile.TemporaryDirectory(prefix="tine-links-") as folder:
            return subprocess.call([*UNSHARE, sys.executable, __file__, "--inside", folder, *sys.argv[1:]])
    cluster = options.inside / "cluster"
    join_hosts(options)
    start_nodes(options, cluster)
    command = [str(cluster) if word == "{}" else word for word in options.command]
    return subprocess.call(command, env=os.environ | {"TINE_CLUSTER": str(cluster)})


if __name__ == "__main__":
    sys.exit(main())
