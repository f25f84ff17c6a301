"""What `make install` and `make deb` ship works with the source and the build out of sight."""

import json
import os
import shutil
import subprocess

import pytest

from harness.build import BUILD, REPO
from harness.disks import can_mount

USE = """
tine doctor
cp -r $PREFIX/share/doc/tine/examples .
make -sC examples/hello
tine run --result alone.json examples/hello/hello
tine debug $(grep -oP '"run": ?"\\K\\w+' alone.json) --task 0.2 -- -batch -ex 'break hello.cc:9' -ex continue -ex 'print i'

trap 'tine cluster down --cluster farm' EXIT
tine cluster up --cluster farm --nodes 3 --slots 1
tine run --cluster farm --result cluster.json examples/hello/hello

. $PREFIX/share/bash-completion/completions/tine
complete -p tine
"""


def sh(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def install(root):
    sh("make", "-C", REPO, "--old-file=product", "install", f"BUILD={BUILD}", "PREFIX=/opt/tine", f"DESTDIR={root}")
    return root / "opt/tine"


def unpack_deb(root):
    sh("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", root)
    (package,) = root.glob("tine_*.deb")
    depends = {word.split()[0] for word in sh("dpkg-deb", "--field", package, "Depends").split(",")}
    assert depends >= {"clang-19", "lld-19", "etcd-server", "etcd-client", "gdb", "libssl3", "libsqlite3-0"}
    sh("dpkg-deb", "--extract", package, root)
    return root / "usr"


@pytest.mark.skipif(not can_mount(), reason="hiding the source needs a mount namespace")
@pytest.mark.parametrize("ship", [install, unpack_deb])
def test_it_compiles_runs_debugs_and_starts_a_cluster(ship, tine, tmp_path):
    prefix = ship(tmp_path / "root")
    hide = "".join(f"mount -t tmpfs hidden {folder}\n" for folder in (BUILD, REPO))
    env = tine.env | {"PREFIX": str(prefix), "PATH": f"{prefix}/bin:{os.environ['PATH']}"}
    text = sh("unshare", "-rm", "bash", "-ec", hide + USE, cwd=tmp_path, env=env)
    assert "$1 = 2\n" in text
    alone, cluster = (json.loads((tmp_path / f"{name}.json").read_text()) for name in ("alone", "cluster"))
    assert cluster["acknowledged"] and cluster["output_hash"] == alone["output_hash"]


@pytest.mark.skipif(not os.path.exists("/usr/bin/systemd-analyze"), reason="there is no systemd here")
def test_systemd_accepts_the_unit(tmp_path):
    unit = (REPO / "packaging/tine-node@.service").read_text().replace("ExecStart=", f"ExecStart={BUILD}/bin/")
    (tmp_path / "tine-node@n0.service").write_text(unit)
    done = subprocess.run(["systemd-analyze", "verify", tmp_path / "tine-node@n0.service"], capture_output=True, text=True)
    assert done.returncode == 0 and "tine-node" not in done.stderr, done.stderr


def test_the_manual_is_installed_without_the_journal_or_what_its_commands_leave(tmp_path):
    source = tmp_path / "source"
    shipped = ["README.md", "CHANGELOG.md", "LICENSE", "docs/tests.md", "examples/icarus/tests.toml", "examples/steps/tb.sv"]
    left = ["icarus/tools.img", "steps/obj_dir/Vtb", "steps/steps.dir/Vtb.mk", "steps/results/a/stdout.log", "steps/results.xml"]
    for name in [*shipped, "journal/README.md", "examples/steps/failure.fst", *(f"examples/{name}" for name in left)]:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).touch()
    (source / "packaging").mkdir()
    shutil.copy(REPO / "packaging/manual.cmake", source / "packaging")
    (source / "CMakeLists.txt").write_text("cmake_minimum_required(VERSION 3.25)\nproject(manual NONE)\ninclude(packaging/manual.cmake)\n")
    sh("cmake", "-S", source, "-B", tmp_path / "build")
    sh("cmake", "--install", tmp_path / "build", "--prefix", tmp_path / "prefix")
    manual = tmp_path / "prefix/share/doc/tine"
    assert {str(file.relative_to(manual)) for file in manual.rglob("*") if file.is_file()} == set(shipped)
