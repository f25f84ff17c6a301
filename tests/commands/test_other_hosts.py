"""Hosts that are not like Debian 12: an older Linux, no Landlock, no user namespaces, libraries in lib64."""

import errno
import json
import re
import subprocess
from pathlib import Path

import pytest

from harness import build
from harness.cluster import Cluster
from harness.command import Tine
from harness.etcd import SiteEtcd
from harness.examples import EXAMPLES
from harness.processes import wait_until
from harness.tools import CLIENT, write_script

NO_LANDLOCK = f"landlock_create_ruleset:{errno.ENOSYS}"
AFTER_5_10 = "epoll_pwait2 mount_setattr quotactl_fd memfd_secret process_mrelease futex_waitv set_mempolicy_home_node"


def tine_without(folder, *refusals):
    wrapper = build.compile_tool(Path(__file__).with_name("older_linux.cc"), "-lseccomp")
    return write_script(folder / "older-tine", f'exec {wrapper} {" ".join(refusals)} -- {build.TINE} "$@"')


def findings_of(tine, *flags):
    return {finding["check"]: finding for finding in json.loads(tine("doctor", "--json", *flags).stdout)}


def test_linux_5_10_without_user_namespaces_gives_the_same_answers(tine, tmp_path):
    refusals = [f"{call}:{errno.ENOSYS}" for call in AFTER_5_10.split()]
    with Tine(tmp_path / "older", tine_without(tmp_path, "populate", NO_LANDLOCK, f"unshare:{errno.EPERM}", *refusals)) as older:
        findings = findings_of(older)
        assert [findings[check]["verdict"] for check in ("linux", "sandbox", "commands")] == ["ok"] * 3, findings
        for example in "hello", "race":
            assert older.run("--seed", 1, EXAMPLES / example).answer == tine.run("--seed", 1, EXAMPLES / example).answer


def test_doctor_names_each_call_that_is_missing_with_its_own_remedy(tmp_path):
    lacks = [("pidfd_open", errno.EPERM, "seccomp filter"), ("close_range", errno.ENOSYS, "Linux 5.10"),
             ("seccomp", errno.ENOSYS, "CONFIG_SECCOMP_FILTER"), ("memfd_create", errno.EPERM, "seccomp filter")]
    with Tine(tmp_path / "older", tine_without(tmp_path, *(f"{call}:{error}" for call, error, _ in lacks))) as older:
        findings = [finding for finding in json.loads(older("doctor", "--json").stdout) if finding["check"] == "linux"]
    for (call, _, remedy), finding in zip(lacks, findings, strict=True):
        assert finding["verdict"] == "failed" and call in finding["found"] and remedy in finding["fix"], finding


@pytest.mark.parametrize("error, cause", [(errno.ENOSYS, "RHEL 9.6"), (errno.EOPNOTSUPP, "lsm="), (errno.EPERM, "seccomp filter")])
def test_a_host_that_cannot_confine_a_tool_says_so_at_submission(error, cause, tine, compile_program, tmp_path):
    with Tine(tmp_path / "older", tine_without(tmp_path, f"landlock_create_ruleset:{error}")) as older:
        said = older("run", compile_program(CLIENT)).stderr
        assert re.match(rf"tine: warning: .*starts a tool.*{cause}.*\ntine: run ", said), said
        assert "starts a tool" not in older("run", EXAMPLES / "store_buffer").stderr
    assert "warning" not in tine("run", compile_program(CLIENT)).stderr


def test_a_cluster_says_so_only_while_none_of_its_nodes_can(compile_program, tmp_path):
    with Tine(tmp_path / "older", tine_without(tmp_path, NO_LANDLOCK)) as older, Cluster(tmp_path / "c") as cluster:
        older.check("cluster", "up", "--cluster", cluster.dir, "--nodes", 2, "--slots", 1, "--memory", "256M")
        wait_until(lambda: re.search("warning: .*on n. .*no Landlock", cluster("submit", compile_program(CLIENT)).stderr), "it is said")
        cluster.restart("n1")
        wait_until(lambda: cluster("submit", compile_program(CLIENT)).stderr == "", "n1 has answered")


def test_a_tool_finds_its_libraries_in_lib64(tine, compile_program, tmp_path):
    for folder, flags, source in [
        ("lib64/libword.so", ["-shared", "-fPIC"], 'const char* word(void) { return "sat"; }'),
        ("bin/solver", [f"-L{tmp_path}/lib64", "-lword", "-Wl,-rpath,$ORIGIN/../lib64"],
         "int puts(const char*); const char* word(void); int main(void) { puts(word()); }"),
    ]:
        (tmp_path / folder).parent.mkdir()
        subprocess.run(["clang-19", "-x", "c", "-", *flags, "-o", tmp_path / folder], input=source, text=True, check=True)
    outcome = tine.run(compile_program(CLIENT), "--", "solver", "-in", "<", env={"TINE_TOOLS": f"{tmp_path}/bin/solver"})
    assert (outcome.code, outcome.stdout) == (0, "sat\n"), outcome


def test_an_etcd_whose_gateway_is_off_is_told_from_one_that_is_down(tine, tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_ENABLE_GRPC_GATEWAY", "false")
    with SiteEtcd(tmp_path / "etcd") as etcd:
        outcome = tine("cluster", "init", "--cluster", tmp_path / "farm", "--hosts", "127.0.0.1", *etcd.flags)
        said = outcome.stderr if outcome.code else findings_of(tine, "--config", tmp_path / "farm/nodes/n0/node.toml")["etcd"]["found"]
    assert "enable-grpc-gateway: true" in said, said
