"""A cluster on this host whose nodes can be made to half work: a disk that is slow or hangs, a closed port, a cut."""

import concurrent.futures
import contextlib
import functools
import json
import os
import shutil
import subprocess
import tomllib
from pathlib import Path

from harness.build import TINE, compile_tool
from harness.cluster import Cluster
from harness.processes import wait_until

FOR_EVER_MS = 10**9
_HERE = Path(__file__).parent
_ENV = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
_FIRST_GROUP = 6000  # Each node runs in a group of its own, by which the firewall knows who is dialling.
STRANGERS = _FIRST_GROUP - 1
# A packet has a group only while its socket is open, and only at that end. So each connection is marked with its dialler.
_RULES = """table ip faults {
  map diallers { typeof meta skgid : ct mark; }
  chain marking { type filter hook output priority -10; tcp flags syn / syn,ack ct mark set meta skgid map @diallers; }
  chain out { type filter hook output priority 0; }
}"""


def _group(node_id):
    return _FIRST_GROUP + int(node_id[1:])


@functools.cache
def can_cut():
    """It takes root, to give each node its group."""
    trial = subprocess.run(["unshare", "-n", "nft", _RULES], env=_ENV, capture_output=True)
    return os.geteuid() == 0 and trial.returncode == 0


class HalfWorkingCluster(Cluster):
    """With `own_network`, which needs can_cut(), it and its clients live in a network namespace."""

    def __init__(self, folder, own_network=False):
        super().__init__(folder)
        self._network = None
        self._enter = []
        self._ports = {}
        if own_network:
            script = f"ip link set lo up && nft '{_RULES}' && echo && exec cat"
            self._network = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", script], env=_ENV, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert self._network.stdout.readline()
            self._enter = ["nsenter", f"--net=/proc/{self._network.pid}/ns/net"]
            self._executable = self.folder / "tine"
            self._executable.write_text(f'#!/bin/sh\nexec {" ".join(self._enter)} {TINE} "$@"\n')
            self._executable.chmod(0o755)

    def __exit__(self, *_):
        for link in self.dir.glob("nodes/*/disk-delay"):
            link.unlink()
        super().__exit__()
        if self._network:
            self._network.communicate()

    def up(self, nodes, *flags, bad_disks=()):
        """`bad_disks`: the nodes whose disks set_disk may be used on. Watching them slows them a little."""
        super().up(nodes, *flags)
        self._ports = {node["id"]: node["address"].rpartition(":")[2] for node in self.nodes()}
        self.down()

        def start(node_id):
            if self._network:
                self._nft(f"add element ip faults diallers {{ {_group(node_id)} : {_group(node_id)} }}")
            options = {"group": _group(node_id)} if self._network else {}
            env = self._watch_disk(node_id) if node_id in bad_disks else {}
            self.check("cluster", "restart", "--cluster", self.dir, "--node", node_id, env=env, **options)

        if self._network:
            self._nft(f"add element ip faults diallers {{ {STRANGERS} : {STRANGERS} }}")
        with concurrent.futures.ThreadPoolExecutor(nodes) as pool:
            list(pool.map(start, self._ports))
        wait_until(lambda: all(node["ready"] for node in self.nodes()), "every node is ready")
        return self

    def restart_with_bad_disk(self, node_id):
        """Does not wait for it to be ready."""
        shutil.rmtree(self.dir / "nodes" / node_id / "bin")
        return self.start("cluster", "restart", "--node", node_id, env=self._watch_disk(node_id))

    def set_disk(self, node_id, sync_ms=0, transfer_ms=0):
        """Delays each sync, by the node or its etcd, and each read or write of the node's data. With no times, mends it."""
        link = self.dir / "nodes" / node_id / "disk-delay"
        link.with_name("next-delay").symlink_to(f"{sync_ms} {transfer_ms}")
        link.with_name("next-delay").rename(link)

    def hang_disk(self, node_id):
        self.set_disk(node_id, FOR_EVER_MS, FOR_EVER_MS)

    def hang_file(self, node_id, path):
        """Or all in a folder. The rest of its disk works."""
        (self.dir / "nodes" / node_id / "bad-file").symlink_to(path)
        self.set_disk(node_id, transfer_ms=FOR_EVER_MS)

    def close_port(self, node_id):
        """Nobody can dial the node, clients included, and what was dialled is cut. It can still dial out."""
        self._drop("", [self._ports[node_id]])

    def close_port_number(self, port: int) -> None:
        """Likewise, for a node that is not among the cluster's own."""
        self._drop("", [str(port)])

    def close_peer_port(self, node_id):
        """No other member of etcd can dial its member."""
        seats = tomllib.loads((self.dir / "cluster.toml").read_text())["etcd"]
        self._drop("", [seat["peer"].rpartition(":")[2] for seat in seats if seat["node"] == node_id])

    def cut(self, diallers, listeners):
        """None of the first can dial any of the second, and what they had dialled is cut. All still reach etcd."""
        groups = ", ".join(str(_group(node_id)) for node_id in diallers)
        self._drop(f"ct mark {{ {groups} }}", [self._ports[node_id] for node_id in listeners])

    def isolate(self, node_id):
        """It and its member of etcd are cut off from the other nodes. Clients still reach it."""
        self._nft(f"add rule ip faults out ct mark {_group(node_id)} drop")
        for seat in tomllib.loads((self.dir / "cluster.toml").read_text()).get("etcd", []):
            if seat["node"] == node_id:
                self._drop("", [seat[address].rpartition(":")[2] for address in ("client", "peer")])
        self.cut(self._ports, [node_id])

    def drop_large_packets(self, node_id, over_bytes=1500):
        """As at a switch with a smaller MTU than its hosts."""
        for match in f"meta skgid {_group(node_id)}", f"tcp dport {self._ports[node_id]}":
            self._nft(f"add rule ip faults out {match} meta length > {over_bytes} drop")

    def drop_large_packets_of_strangers(self, ports: list[int]) -> None:
        """Likewise, for nodes that are not among the cluster's own: those that listen on `ports`, and run in the group STRANGERS."""
        self._nft("add chain ip faults incoming { type filter hook input priority 0; }")
        for match in f"ct mark {STRANGERS}", *(f"tcp dport {port}" for port in ports):
            self._nft(f"add rule ip faults incoming {match} meta length > 1500 drop")

    def lose_packets(self, node_id, percent):
        for match in f"meta skgid {_group(node_id)}", f"tcp dport {self._ports[node_id]}":
            self._nft(f"add rule ip faults out {match} numgen random mod 100 < {percent} drop")

    def drop_large_packets_to_etcd(self, node_id):
        seats = tomllib.loads((self.dir / "cluster.toml").read_text())["etcd"]
        ports = ", ".join(seat["client"].rpartition(":")[2] for seat in seats)
        self._nft(f"add rule ip faults out meta skgid {_group(node_id)} tcp dport {{ {ports} }} meta length > 1500 drop")

    @contextlib.contextmanager
    def clients_reaching_only(self, node_id):
        """It ends by mending the whole network."""
        others = ", ".join(port for other, port in self._ports.items() if other != node_id)
        self._nft(f"add rule ip faults out meta skgid {os.getegid()} tcp dport {{ {others} }} reject with tcp reset")
        yield
        self.mend_network()

    def has_connection(self, running):
        sockets = subprocess.check_output([*self._enter, "ss", "-tnpH", "state", "established"], text=True)
        return f"pid={running.pid}," in sockets

    def mend_network(self):
        self._nft("flush chain ip faults out")

    def health(self):
        """By node: "ok", "slow" or "failed"; or None if it cannot be asked."""
        return {node["id"]: node.get("health") for node in self.nodes()}

    def holders_of(self, program):
        """By how much is in their vaults, so only while nothing else that is large has been saved."""
        stored = {
            node_id: sum(pack.stat().st_size for pack in (self.dir / "nodes" / node_id / "data/vault/packs").rglob("*"))
            for node_id in self._ports
        }
        return [node_id for node_id, size in stored.items() if size > program.stat().st_size // 2]

    def etcd_leader(self):
        """The node whose member says that it leads etcd, if any does."""
        credentials = self.dir / "nodes/n0/credentials"
        tls = "--cacert", credentials / "node-authority.pem", "--cert", credentials / "identity.pem", "--key", credentials / "identity.pem"
        for seat in tomllib.loads((self.dir / "cluster.toml").read_text())["etcd"]:
            command = *self._enter, "etcdctl", f"--endpoints=https://{seat['client']}", *tls, "endpoint", "status", "-w", "json"
            asked = subprocess.run(command, capture_output=True)
            status = asked.returncode == 0 and json.loads(asked.stdout)[0]["Status"]
            if status and status.get("leader") == status["header"]["member_id"]:
                return seat["node"]
        return None

    def _drop(self, diallers, ports):
        """Both directions of the connections to those ports."""
        self._nft(f"add rule ip faults out {diallers} meta l4proto tcp ct original proto-dst {{ {', '.join(ports)} }} drop")

    def _nft(self, command):
        subprocess.run([*self._enter, "nft", command], env=_ENV, check=True)

    def _watch_disk(self, node_id):
        folder = self.dir / "nodes" / node_id
        (folder / "bin").mkdir()
        (folder / "bin/etcd").symlink_to(compile_tool(_HERE / "bad_disk_etcd.cc"))
        (folder / "bin/real-etcd").symlink_to(shutil.which("etcd"))
        preload = compile_tool(_HERE / "bad_disk.cc", "-shared", "-fPIC")
        return {"LD_PRELOAD": str(preload), "BAD_DISK": str(folder), "PATH": f"{folder}/bin:{os.environ['PATH']}"}
