"""The bundle works wherever it is put, on a host that has no library at all, and shares programs and clusters with the build."""

import hashlib
import os
import random
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import BUILD, REPO
from harness.cluster import Cluster
from harness.command import Tine
from harness.disks import can_mount
from harness.examples import EXAMPLES
from harness.listed import verdicts
from harness.tools import CLIENT, write_script

pytestmark = pytest.mark.skipif(not can_mount(), reason="a root of its own needs a mount namespace")


@pytest.fixture
def bundle(tmp_path):
    """It has been moved, to a path that needs quoting, and is reached by a link."""
    subprocess.run([REPO / "packaging/make-bundle", BUILD, "--folder", tmp_path / "made"], check=True)
    (link := tmp_path / "link").symlink_to((tmp_path / "made").rename(tmp_path / "tine's bundle (0.7)"))
    yield link
    shutil.rmtree(link.resolve())


def in_empty_root(bundle, folder):
    """A `tine` that sees only `folder`, /proc, /dev and an empty /tmp."""
    root = folder / "root"
    mounts = "".join(f"mount --rbind {path} {root}{path}; " for path in ("/proc", "/dev", folder))
    for path in "/proc", "/dev", "/tmp", folder:
        Path(f"{root}{path}").mkdir(parents=True, exist_ok=True)
    enter = shlex.quote(f'{mounts}exec unshare --root={root} --wd={folder} "$@"')
    return write_script(folder / "in-root", f'exec unshare {"-rm" if os.geteuid() else "-m"} sh -ec {enter} - {bundle}/bin/tine "$@"')


def with_bad_libraries(bundle, folder):
    """The environment of a site whose LD_LIBRARY_PATH has another tool's libraries."""
    (folder / "libraries").mkdir()
    for name in "libLLVM.so.19.1", "libfmt.so.9", "libsqlite3.so.0":
        (folder / "libraries" / name).write_text("another tool's")
    return os.environ | {"PATH": f"{bundle}/bin:{os.environ['PATH']}", "LD_LIBRARY_PATH": str(folder / "libraries")}


def test_with_nothing_of_the_hosts_it_builds_runs_and_shares_a_cluster_with_the_build(bundle, tine, tmp_path):
    executable = in_empty_root(bundle, tmp_path)
    with Tine(tmp_path / "bare", executable) as bare, Cluster(tmp_path / "c") as mixed:
        report = bare.check("doctor")
        for check in "linux", "sandbox", "commands", "compiler", "etcd", "etcdctl":
            assert re.search(rf"^ok +{check} ", report, re.M), report
        assert re.search(r"^warning +gdb ", report, re.M), report

        bare.check("c++", "-O2", shutil.copy(REPO / "examples/hello/hello.cc", tmp_path), "-o", tmp_path / "from-bundle")
        bare.check("cluster", "up", "--cluster", mixed.dir, "--nodes", 3, "--slots", 1, "--memory", "256M")
        mixed.restart("n2")
        assert [Path(f"/proc/{node['pid']}/exe").readlink().parent.parent.name for node in mixed.nodes()] == [
            bundle.resolve().name, bundle.resolve().name, BUILD.name]
        for program in tmp_path / "from-bundle", shutil.copy(EXAMPLES / "hello", tmp_path / "from-build"):
            answers = [runner.run("--seed", 1, program).answer for runner in (tine, bare, mixed)]
            assert answers[0]["code"] == 0 and answers == [answers[0]] * 3


def test_the_readmes_job_needs_no_header_or_library_of_the_hosts(bundle, tine, tmp_path):
    example = Path(shutil.copytree(bundle / "share/doc/tine/examples/store_buffer", tmp_path / "example"))
    flags = "CXX=tine-c++ LINK=tine-c++ OPT_FAST=-O0 OPT_GLOBAL=-O0 OBJCACHE="
    subprocess.run(["verilator", "--binary", "--timing", "tb.sv", "store_buffer.sv", "-MAKEFLAGS", flags,
                    "-CFLAGS", "-w -Wp,-sys-header-deps", "-LDFLAGS", "-L/usr/lib/x86_64-linux-gnu -Wl,--dependency-file=link.txt"],
                   cwd=example, env=with_bad_libraries(bundle, tmp_path), check=True, stdout=subprocess.DEVNULL)
    read = "".join(file.read_text() for file in [*example.glob("obj_dir/*.d"), example / "obj_dir/link.txt"])
    assert "/root/usr/include/stdio.h" in read and "/root/usr/lib/x86_64-linux-gnu/libc.a" in read
    assert not re.findall(r"\s/(?:usr/include|usr/lib|lib)/\S*", read)

    job = "--seed", 1, "--tests", example / "tests.toml", example / "obj_dir/Vtb"
    with Tine(tmp_path / "bare", in_empty_root(bundle, tmp_path)) as bare:
        night = bare.run(*job)
        assert night.answer == tine.run(*job).answer
        failed = next(name for name, verdict in verdicts(bare, night.result["run"]).items() if verdict == "failed")
        bare.check("wave", night.result["run"], "--task", failed, "-o", tmp_path / "failure.vcd")
        assert "$var" in (tmp_path / "failure.vcd").read_text()


def test_gdb_prints_containers_with_the_bundles_own_printers(bundle, compile_program, tmp_path):
    program = compile_program("""
#include <string>
#include <vector>
int main() { std::string word = "carry"; std::vector<int> lanes = {4, 2}; abort(); }""", "-O0", "-g")
    commands = "print word", "print lanes", "python import libstdcxx; print(libstdcxx.__path__)"
    with Tine(tmp_path / "bundled", bundle / "bin/tine") as bundled:
        flags = (word for command in commands for word in ("-ex", command))
        shown = bundled.check("debug", bundled.run(program).result["run"], "--task", "0", "--end", "--", "-batch", *flags)
    assert '= "carry"' in shown and "capacity 2 = {4, 2}" in shown and f"{bundle.resolve()}/lib/tine/root/" in shown


def test_what_it_starts_gets_none_of_its_libraries_and_it_has_every_licence(bundle, compile_program, tmp_path):
    (tmp_path / "bin").mkdir()
    write_script(tmp_path / "bin/gdb", f"(env; cat /proc/$$/maps) > {tmp_path}/seen")
    environment = with_bad_libraries(bundle, tmp_path)
    with Tine(tmp_path / "bundled", bundle / "bin/tine") as bundled:
        bundled.env |= {"LD_LIBRARY_PATH": environment["LD_LIBRARY_PATH"], "PATH": f"{tmp_path}/bin:{os.environ['PATH']}"}
        solved = bundled.run(compile_program(CLIENT), "--", "z3", "-in", ">(check-sat)", "<")
        assert solved.stdout == "sat\n", solved
        bundled("debug", solved.result["run"], "--task", "0")
        seen = (tmp_path / "seen").read_text()
        assert "libc.so.6" in seen and "lib/tine/programs" not in seen
        assert re.findall("^LD_.*", seen, re.M) == [f"LD_LIBRARY_PATH={tmp_path}/libraries"]

    licences = {file.name for file in (bundle / "share/doc/tine/licences").iterdir() if file.stat().st_size > 0}
    assert licences >= {"libc6", "libstdc++6", "libllvm19", "clang-19", "lld-19", "etcd-server", "libssl3", "libre2-dev", "README"}
    assert not (bundle / "share/doc/tine/journal").exists()
    # Or ccache would take the compilers of two releases for one.
    assert hashlib.sha256((bundle / "lib/tine/programs/tine-c++").read_bytes()).digest() in (bundle / "bin/tine-c++").read_bytes()


@pytest.mark.parametrize("seed", range(4))
def test_the_launcher_gives_a_program_what_linux_does(seed, tmp_path):
    draw = random.Random(seed)

    def word():
        return "".join(draw.choices("ab -:;$'é\n", k=draw.choice([0, 1, 9, 300])))

    prefix = tmp_path / f"x{word()[:50]}"
    for folder in "bin", "lib/tine/programs":
        (prefix / folder).mkdir(parents=True)
    shutil.copy(BUILD / "packaging/launcher", prefix / "bin/bash")
    for file in "/bin/bash", *re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", "/bin/bash"], text=True)):
        shutil.copy(file, prefix / "lib/tine/programs")
    script = 'printf "[%s]" "$BASH_ARGV0" "$@"; export -p; ls /proc/$$/fd; exit 7'
    arguments = ["bash", "-c", script, *(word() for _ in range(draw.choice([1, 2, 3, 2000])))]
    environment = {f"V{i}": word() for i in range(draw.choice([0, 1, 1000]))}
    plain, launched = (subprocess.run(arguments, executable=path, env=environment, capture_output=True)
                       for path in ("/bin/bash", prefix / "bin/bash"))
    assert (launched.returncode, launched.stdout, launched.stderr) == (7, plain.stdout, b"")

    alone = subprocess.run([shutil.copy(prefix / "bin/bash", tmp_path)], capture_output=True, text=True)
    assert alone.returncode == 127 and "out of its bundle" in alone.stderr
