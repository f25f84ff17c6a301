"""The night's faults: every 20 s, a random node is killed, paused or cut off for 10 s."""

import contextlib
import os
import random
import signal
import subprocess
import sys

PERIOD_S = 20
LENGTH_S = 10


def enter_own_network():
    """Starts this script again in a network namespace, so that cutting off a node touches nothing else on the host."""
    if "TINE_NIGHT_INSIDE" not in os.environ:
        os.environ["TINE_NIGHT_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _group_of(node_id):
    """The nodes share an address, so each runs under a group id of its own, by which the firewall knows its sockets."""
    return 60000 + int(node_id[1:])


def _restart(cluster, node_id):
    cluster.check("cluster", "restart", "--cluster", cluster.dir, "--node", node_id, group=_group_of(node_id))


def prepare(cluster):
    for node in cluster.nodes():
        _restart(cluster, node["id"])


@contextlib.contextmanager
def _killed(cluster, node):
    os.killpg(node["pid"], signal.SIGKILL)
    yield
    _restart(cluster, node["id"])


@contextlib.contextmanager
def _paused(_, node):
    os.killpg(node["pid"], signal.SIGSTOP)
    yield
    os.killpg(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def _cut_off(_, node):
    rules = f"""table ip night {{
        chain output {{
            type filter hook output priority 0
            meta skgid {_group_of(node["id"])} drop
            tcp dport {node["address"].rpartition(":")[2]} drop
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", "night"], check=True)


KINDS = {"killed": _killed, "paused": _paused, "cut off": _cut_off}


def inject(cluster, done):
    """Goes on until `done` is set, and returns what it did."""
    history = []
    while not done.wait(PERIOD_S - LENGTH_S):
        node, kind = random.choice(cluster.nodes()), random.choice(list(KINDS))
        history.append(f"{node['id']} {kind}")
        with KINDS[kind](cluster, node):
            done.wait(LENGTH_S)
    return history
