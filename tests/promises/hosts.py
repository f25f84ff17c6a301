"""The cluster under test, set up as on real hosts: `tine cluster init`, then `tine node` on each."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from harness.build import TINE
from harness.cluster import latest_lead
from harness.processes import descendants, is_running, wait_until
from promises import programs

SMALL_DISK = "size=8g"
PORT = 7420  # etcd has the next two.
SCRUB_MIB_PER_SECOND = 64  # So that a pass over the gigabyte that a node comes to hold fits in the time for repair.


class Host:
    """One node's processes and disk. Only the fault that has claimed a host may change it."""

    def __init__(self, name, address, prefix, folder):
        self.name = name
        self.address = address
        self.disk = folder / "data"
        self.log = folder / "log"
        self.has_small_disk = False
        self.is_unreadable = False  # Whether a fault keeps others from its copies, for good.
        self._old_disk = folder / "old-data"
        self._clock = folder / "clock"
        self._disk_delay = folder / "disk-delay"
        shims = [f"LD_PRELOAD={programs.path('faults.so')}", f"WRONG_CLOCK={self._clock}", f"BAD_DISK={folder}"]
        shims.append(f"PATH={_stand_in_for_etcd(folder)}:{os.environ['PATH']}")
        self._command = [*prefix, "env", *shims, TINE, "node", "--config", folder / "node.toml"]
        self._process = None
        self.disk.mkdir(exist_ok=True)
        self.set_clock(0)
        self.set_disk_delay(0, 0)
        _set_scrub_rate(folder / "node.toml")

    def start(self):
        with open(self.log, "a") as log:
            self._process = subprocess.Popen(
                self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def exit_code(self):
        return self._process.poll()

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def kill(self):
        below = descendants(self._process.pid)
        self.signal(signal.SIGKILL)
        self._process.wait()
        wait_until(lambda: not any(map(is_running, below)), f"{self.name} has ended")

    def spill_files(self):
        """They have no names, so they are reached through the node's descriptors."""
        found = []
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{self._process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if "/spill-" in os.readlink(descriptor):
                        found.append(descriptor)
        return found

    def set_clock(self, offset_s):
        """Moves the node's time of day. Its etcd, which does not ask the C library, is unmoved."""
        _relink(self._clock, str(offset_s))

    def set_disk_delay(self, sync_s, transfer_s):
        """How long each sync waits, etcd's included; and each of the node's own reads and writes."""
        _relink(self._disk_delay, f"{int(1000 * sync_s)} {int(1000 * transfer_s)}")

    def mount_small_disk(self):
        subprocess.run(["mount", "-t", "tmpfs", "-o", SMALL_DISK, "disk", self.disk], check=True)
        self.has_small_disk = True

    @contextlib.contextmanager
    def disk_full(self):
        """Shrinks the small disk to what it holds."""
        remount = ["mount", "-o"]
        while subprocess.run(
            [*remount, f"remount,size={shutil.disk_usage(self.disk).used}", self.disk], capture_output=True
        ).returncode:
            continue  # It grew in between.
        yield
        subprocess.run([*remount, f"remount,{SMALL_DISK}", self.disk], check=True)

    def wipe(self):
        for entry in self.disk.iterdir() if self.disk.exists() else []:
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def discard_disks(self):
        self.wipe()
        self.discard_old_disk()

    def discard_old_disk(self):
        shutil.rmtree(self._old_disk, ignore_errors=True)

    def has_old_disk(self):
        return self._old_disk.exists()

    def copy_disk(self):
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)  # For system calls that had begun.
        _copy(self.disk, self._old_disk)
        self.signal(signal.SIGCONT)

    def restore_old_disk(self):
        self.wipe()
        _copy(self._old_disk, self.disk)
        shutil.rmtree(self._old_disk)

    def flip_bit(self, random):
        """In a byte that holds something, of any file, each folder being as likely as another. Returns where."""
        folders = {}
        for file in sorted(self.disk.rglob("*")):
            if file.is_file():
                folders.setdefault(file.parent, []).append(file)
        file = random.choice(random.choice(list(folders.values())))
        data = file.read_bytes().rstrip(b"\0")
        places = (at for at in (random.randrange(len(data)) for _ in range(1000 if data else 0)) if data[at])
        if (at := next(places, None)) is None:
            return self.flip_bit(random)
        with open(file, "r+b") as opened:
            opened.seek(at)
            opened.write(bytes([data[at] ^ 1 << random.randrange(8)]))
        return f"{file.relative_to(self.disk)}+{at}"


def _relink(link, text):
    draft = link.with_suffix(".new")
    draft.symlink_to(text)
    draft.replace(link)


def _stand_in_for_etcd(node_folder):
    """Returns a folder for the front of PATH. See harness/bad_disk_etcd.cc."""
    folder = node_folder / "bin"
    folder.mkdir()
    (folder / "etcd").symlink_to(programs.path("bad_disk_etcd"))
    (folder / "real-etcd").symlink_to(shutil.which("etcd"))
    return folder


def _set_scrub_rate(node_file):
    if b"scrub_mib_per_second" in TINE.read_bytes():  # Earlier releases have no such setting.
        kept = [line for line in node_file.read_text().splitlines(True) if not line.startswith("scrub_mib_per_second")]
        node_file.write_text("".join([f"scrub_mib_per_second = {SCRUB_MIB_PER_SECOND}\n", *kept]))


def _copy(source, target):
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


class Hosts(list):
    """Leaving a `with` block kills the nodes."""

    def __init__(self, folder, network, count, slots, memory="512M"):
        self.folder = Path(folder)
        self.resources = ["--slots", str(slots), "--memory", memory]
        self.memory_mib = int(memory[:-1]) << {"M": 0, "G": 10}[memory[-1]]
        self._network = network
        self._attached = count
        places = [network.attach(index) for index in range(count)]
        addresses = ",".join(address for address, _ in places)
        _cluster(self.folder, "init", "--hosts", addresses, *self.resources)
        for index, place in enumerate(places):
            self.append(Host(f"n{index}", *place, self.folder / f"nodes/n{index}"))

    def __enter__(self):
        for host in self:
            host.start()
        return self

    def __exit__(self, *_):
        for host in self:
            host.kill()

    def status(self):
        return cluster_status(self.folder)

    def runs_short_of_copies(self):
        """By the cluster's own account. None if it does not know."""
        return json.loads(_cluster(self.folder, "status", "--json")).get("runs_short_of_copies")

    def etcd_members(self):
        names = {member["node"] for member in tomllib.loads((self.folder / "cluster.toml").read_text())["etcd"]}
        return [host for host in list(self) if host.name in names]

    def attach_machine(self):
        """For a node that is to be added: its address, and the words that start a command there."""
        self._attached += 1
        return self._network.attach(self._attached - 1)

    def lead_of(self, run):
        name = latest_lead("".join(_tail(host.log) for host in list(self)), run)
        return next((host for host in self if host.name == name), None)


def cluster_status(folder):
    """The entries of `tine cluster status`, by name."""
    return {node["id"]: node for node in json.loads(_cluster(folder, "status", "--json"))["nodes"]}


def _cluster(folder, verb, *flags):
    command = [TINE, "cluster", verb, "--cluster", folder, *flags]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=120).stdout


def _tail(log):
    with open(log, "rb") as file:
        file.seek(max(0, log.stat().st_size - 20_000))
        return file.read().decode(errors="replace")
