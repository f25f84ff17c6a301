"""`tine doctor` finds what is really wrong with a host, and says how to fix it."""

import json
import os
import re
import socket
import subprocess

import pytest

from harness.build import TINE
from harness.disks import can_mount

needs_mounts = pytest.mark.skipif(not can_mount(), reason="it needs a mount namespace")

# Runs a command on a kernel that refuses a system call.
REFUSE = """
#include <seccomp.h>
#include <errno.h>
#include <unistd.h>
int main(int, char** argv) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_rule_add(filter, SCMP_ACT_ERRNO(EPERM), seccomp_syscall_resolve_name(argv[1]), 0);
  return seccomp_load(filter) || execvp(argv[2], argv + 2);
}
"""


@pytest.fixture
def doctor(tine):
    """doctor(*flags, under=[words before the command], after="shell commands") -> the findings, by check."""

    def examine(*flags, under=(), after=""):
        command = [*under, "bash", "-ec", f'{after}\nexec "$@"', "-", TINE, "doctor", "--json", *flags]
        done = subprocess.run(command, env=tine.env, capture_output=True, text=True, timeout=300)
        assert done.stdout, done.stderr
        findings = json.loads(done.stdout)
        assert done.returncode == any(finding["verdict"] == "failed" for finding in findings)
        assert all((finding["verdict"] == "ok") == (finding["fix"] is None) for finding in findings)
        return {finding["check"]: "{verdict}: {found}; {fix}".format(**finding) for finding in findings}

    return examine


@pytest.fixture
def node(tine, tmp_path):
    """The folder of a node, whose first port is in use."""
    with socket.create_server(("127.0.0.1", 0)) as squatter:
        hosts = f"127.0.0.1:{squatter.getsockname()[1]},192.0.2.1"
        tine.check("cluster", "init", "--cluster", tmp_path / "farm", "--hosts", hosts)
        yield tmp_path / "farm/nodes/n0"


def test_a_host_that_runs_these_tests_passes(tine):
    report = tine.check("doctor")
    for check in ("sandbox", "processor", "memory", "mappings", "compiler", "etcd", "etcdctl", "gdb"):
        assert re.search(rf"^ok +{check} ", report, re.M), report
    assert not tine.home.exists()


def test_low_limits(doctor):
    findings = doctor(after="ulimit -n 60 -u 2000 -f 100000")
    assert re.match(r"failed: 60 allowed.*ulimit -Hn", findings["open-files"])
    assert re.match(r"warning: 2000 allowed.*ulimit -u", findings["processes"])
    assert re.match(r"failed: .*ulimit -f unlimited", findings["sizes"])
    assert findings["sandbox"].startswith("failed")


def test_a_kernel_without_seccomp_or_ptrace(doctor, tmp_path):
    refuse = tmp_path / "refuse"
    subprocess.run(["clang++-19", "-x", "c++", "-", "-lseccomp", "-o", refuse], input=REFUSE, text=True, check=True)
    findings = doctor(under=[refuse, "ptrace", refuse, "seccomp"])
    assert re.match(r"failed: .*could not be sealed", findings["sandbox"])
    assert findings["hand-over"].startswith("warning") and findings["watchpoints"].startswith("warning")


def test_a_processor_without_avx2(tine):
    outcome = tine("doctor", env={"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2"})
    assert outcome.code == 4 and "lacks x86-64-v3" in outcome.stderr


@needs_mounts
def test_missing_tools_and_a_small_disk_in_memory(doctor, node):
    hide = "for tool in $(type -aP etcd gdb) /usr/lib/llvm-19/bin/ld.lld; do mount --bind /dev/null $tool; done"
    disk = f"mkdir {node}/data; mount -t tmpfs -o size=8m disk {node}/data"
    findings = doctor("--config", node / "node.toml", under=["unshare", "-rm"], after=f"{hide}\n{disk}")
    assert re.match(r"failed: .*apt install etcd-server", findings["etcd"])
    assert re.match(r"warning: .*apt install gdb", findings["gdb"])
    assert re.match(r"warning: .*ld\.lld.*apt install .*lld-19", findings["compiler"])
    assert findings["disk"].startswith("failed: 8 MiB free") and findings["fsync"].startswith("failed")


def test_a_node_that_is_set_up_badly(doctor, node):
    with open(node / "node.toml", "a") as config:
        config.write(f"slots = {os.cpu_count() + 1}\nmemory_mib = 60000000\n")
    (node / "data").touch()
    (node / "credentials/identity.pem").chmod(0o644)
    findings = doctor("--config", node / "node.toml")
    assert findings["processor"].startswith("warning") and findings["memory"].startswith("failed")
    assert findings["disk"].startswith("failed: cannot write")
    assert re.match(r"warning: .*in use", findings["ports"])
    assert re.match(r"warning: .*chmod 600", findings["credentials"])


def test_another_nodes_address_and_credentials(doctor, node):
    other = node.with_name("n1")
    (node / "credentials/identity.pem").rename(other / "credentials/identity.pem")
    findings = doctor("--config", other / "node.toml")
    assert findings["credentials"].startswith("failed: they are not n1's")
    assert findings["ports"].startswith("failed: 192.0.2.1 is not")


def test_a_host_whose_libraries_are_found_by_ld_library_path_can_run_jobs(tine, tmp_path):
    library = re.search(r"=> (\S+/(libseccomp\S+))", subprocess.check_output(["ldd", TINE], text=True))
    renamed = library[2].upper()
    (tmp_path / renamed).symlink_to(library[1])
    (tmp_path / "lib").symlink_to(TINE.parents[1] / "lib")
    copy = tmp_path / "bin/tine"
    copy.parent.mkdir()
    copy.write_bytes(TINE.read_bytes().replace(library[2].encode(), renamed.encode()))
    copy.chmod(0o755)
    env = tine.env | {"LD_LIBRARY_PATH": str(tmp_path)}
    done = subprocess.run([copy, "doctor", "--json"], env=env, capture_output=True, text=True, timeout=300)
    copy.unlink()
    assert {finding["check"]: finding["verdict"] for finding in json.loads(done.stdout)}["sandbox"] == "ok", done
