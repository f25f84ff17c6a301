"""Where the nodes live: each in a network namespace behind a router that can drop packets, or all on loopback."""

import contextlib
import os
import random
import subprocess
import sys
import threading

_UNSHARE = "unshare --map-root-user --net --mount --pid --kill-child --mount-proc".split()
_INSIDE = "TINE_PROMISES_ISOLATED"
_RULES = """
table ip faults {
  set cuts { type ipv4_addr . ipv4_addr; }
  set closed { type ipv4_addr . inet_service; }
  chain forward {
    type filter hook forward priority 0; ip saddr . ip daddr @cuts drop; ip daddr . tcp dport @closed drop;
  }
  chain clients { type filter hook output priority 0; ip daddr . tcp dport @closed drop; }
}"""
_ENV = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}


def _shell(script, **options):
    return subprocess.run(["sh", "-ec", script], text=True, env=_ENV, **options)


def isolate():
    """Starts this program over in namespaces of its own, if the host allows that. Returns whether it is in them."""
    if _INSIDE in os.environ:
        return True
    probe = "sh -ec 'ip link add type veth; nft -f -; mount -t tmpfs disk /run'"
    if _shell(f"{' '.join(_UNSHARE)} {probe}", input=_RULES, capture_output=True).returncode != 0:
        return False
    # The shell is process 1 there, and reaps what killed nodes leave behind.
    os.execvpe("unshare", [*_UNSHARE, "sh", "-c", '"$@"; exit $?', "sh", *sys.orig_argv], _ENV | {_INSIDE: "1"})


class Loopback:
    def __init__(self):
        self._prefix = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"

    def attach(self, index):
        """Returns the node's address, and the words that start a command on its host."""
        return f"{self._prefix}.{index + 1}", []


class Router:
    """Only for use after isolate(). Clients run on the router, so they reach every node, whatever is cut."""

    def __init__(self):
        self._lock = threading.Lock()
        self._cuts = []
        script = "mount -t tmpfs run /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; nft -f -"
        _shell(script, input=_RULES, check=True)

    def attach(self, index):
        net, host = f"10.0.{index}", f"host{index}"
        _shell(
            f"""ip netns add {host}
            ip link add {host} type veth peer name eth0 netns {host}
            ip address add {net}.1/24 dev {host}
            ip link set {host} up
            ip -n {host} address add {net}.2/24 dev eth0
            ip -n {host} link set lo up
            ip -n {host} link set eth0 up
            ip -n {host} route add default via {net}.1""",
            check=True,
        )
        return f"{net}.2", ["nsenter", f"--net=/run/netns/{host}"]

    def cut(self, links):
        """Drops the packets of each (sender, receiver) pair of addresses."""
        with self._lock:
            self._cuts += links
            self._apply()

    def mend(self, links):
        with self._lock:
            for link in links:
                self._cuts.remove(link)
            self._apply()

    @contextlib.contextmanager
    def closing(self, address, ports):
        """Drops all that is sent to those ports, by clients too. Connections that the node makes are untouched."""
        elements = ", ".join(f"{address} . {port}" for port in ports)
        _shell("nft -f -", input=f"add element ip faults closed {{ {elements} }}", check=True)
        yield
        _shell("nft -f -", input=f"delete element ip faults closed {{ {elements} }}", check=True)

    def _apply(self):
        adds = "".join(f"add element ip faults cuts {{ {a} . {b} }}\n" for a, b in set(self._cuts))
        _shell("nft -f -", input="flush set ip faults cuts\n" + adds, check=True)
