"""A real Slurm of several hosts, all on this one, in namespaces of its own."""

import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.build import BUILD
from harness.command import TIMEOUT_S
from harness.processes import descendants, wait_until

HOSTS = 4
PATH = f"{BUILD}/bin:{os.environ['PATH']}:/usr/sbin"
IS_ROOT = os.geteuid() == 0
# Slurm's daemons run as whoever runs the tests. As a make-believe root they would try to change their groups.
NAMESPACES = ["--mount", "--net", "--uts", "--pid", *([] if IS_ROOT else ["--user"])]
UNSHARE = ["unshare", *NAMESPACES, *([] if IS_ROOT else ["--map-current-user", "--keep-caps"]), "--mount-proc", "--kill-child"]

CONFIG = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}
SlurmctldPidFile={folder}/slurmctld.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=256
MailProg=/bin/true
NodeName=h[1-{hosts}] NodeHostname=localhost NodeAddr=127.0.0.[1-{hosts}] Port=[7001-700{hosts}] CPUs=2 RealMemory=1024
PartitionName=all Nodes=ALL Default=YES
"""

DAEMONS = """
ip link set lo up
ip address add 127.0.0.2/8 dev lo  # With no address but 127.0.0.1, Slurm cannot look up even that.
hostname localhost
mungekey --create --keyfile key
munged --force --key-file key --socket $PWD/munge --pid-file munge.pid --log-file munge.log --seed-file seed
slurmctld
for i in $(seq {hosts}); do mkdir h$i; slurmd -N h$i; done
touch started
sleep infinity & wait
"""


def can_run():
    found = all(shutil.which(program, path=PATH) for program in ("munged", "slurmctld", "slurmd", "srun"))
    return found and subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0


class Slurm:
    """slurm("squeue") runs a command where Slurm is, in `cwd`. Leaving a `with` block ends every process there."""

    def __init__(self, cwd, env, settings=""):
        self._cwd = cwd
        self._folder = Path(tempfile.mkdtemp())  # Not pytest's: the path of a socket must be short.
        config = self._folder / "slurm.conf"
        config.write_text(CONFIG.format(user=pwd.getpwuid(os.geteuid()).pw_name, folder=self._folder, hosts=HOSTS) + settings)
        # Nothing here uses control groups, but slurmd insists on a plugin, and that for version 2 would call on systemd.
        (self._folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        self._env = {k: v for k, v in env.items() if not k.startswith("SLURM")} | {"PATH": PATH, "SLURM_CONF": config}
        self._daemons = subprocess.Popen(
            [*UNSHARE, "bash", "-ec", DAEMONS.format(hosts=HOSTS)], cwd=self._folder, env=self._env
        )

    def __enter__(self):
        try:
            wait_until(lambda: self._daemons.poll() or (self._folder / "started").exists(), "Slurm has started")
            assert self._daemons.poll() is None
            wait_until(lambda: self("sinfo", "-ho", "%D %T").stdout == f"{HOSTS} idle\n", "Slurm's hosts are idle")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._daemons.kill()
        self._daemons.wait()
        shutil.rmtree(self._folder, ignore_errors=True)

    def __call__(self, *command):
        enter = ["nsenter", *NAMESPACES, "--preserve-credentials", "--target", descendants(self._daemons.pid)[0]]
        argv = [str(word) for word in (*enter, "env", f"--chdir={self._cwd}", *command)]
        return subprocess.run(argv, env=self._env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=TIMEOUT_S)

    def check_nodes_have_ended(self):
        """Linux kills a node's etcd once the node is gone, which may be a moment later."""
        assert "tine" not in self.programs()
        wait_until(lambda: "etcd" not in self.programs(), "their etcd has ended")

    def programs(self):
        """The names of all its processes."""
        return set(self("sh", "-c", "cat /proc/[0-9]*/comm").stdout.split())
