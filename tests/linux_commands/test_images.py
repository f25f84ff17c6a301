"""`tine image` packs just what it is told to, as Linux shows it."""

import os
import random
import stat
from pathlib import Path

import pytest

from harness.images import read_image

NAMES = ["a", "b.v", "with space", "é", "\udcff", "-", "new\nline", "x" * 255, ".hidden", "*"]
SIZES = [0, 1, 4095, 4096, 4097, 65535, 65536, 65537, 1_100_000]


def grow_tree(folder, draw, files, depth=0):
    folder.mkdir()
    for name in draw.sample(NAMES, draw.randrange(8)):
        path, kind = folder / name, draw.choice(["file", "file", "folder", "link", "hard link", "pipe"])
        if kind == "folder" and depth < 3:
            grow_tree(path, draw, files, depth + 1)
        elif kind == "link":
            path.symlink_to(draw.choice([*NAMES, "..", "/nowhere", "../a/b.v"]))
        elif kind == "hard link" and files:
            path.hardlink_to(draw.choice(files))
        elif kind == "pipe":
            os.mkfifo(path)
        else:
            path.write_bytes(draw.randbytes(draw.choice(SIZES)))
            path.chmod(draw.choice([0o644, 0o755, 0o400]))
            os.utime(path, ns=(0, draw.randrange(2 * 10**18)))
            files.append(path)


def as_linux_shows(path):
    status = path.lstat()
    if stat.S_ISDIR(status.st_mode):
        return {str(path): (status.st_mode,)} | {name: entry for child in path.iterdir() for name, entry in as_linux_shows(child).items()}
    if stat.S_ISFIFO(status.st_mode):
        return {}
    return {str(path): (status.st_mode, status.st_mtime_ns, os.readlink(bytes(path)) if path.is_symlink() else path.read_bytes())}


def pack(tine, *arguments, **options):
    image = tine.new_folder() / "tools.img"
    tine.check("image", "-o", image, *arguments, **options)
    return read_image(image)


def names_below(entries, folder):
    return {os.path.relpath(path, folder) for path in entries if path.startswith(f"{folder}/")}


@pytest.mark.parametrize("seed", range(12))
def test_a_random_tree_is_packed_as_linux_shows_it(seed, tine, tmp_path):
    tree = tmp_path / "tree"
    grow_tree(tree, random.Random(seed), [])
    packed = {path: entry[:1] if stat.S_ISDIR(entry.mode) else tuple(entry) for path, entry in pack(tine, tree).items()}
    assert packed == as_linux_shows(tree) | {str(folder): (packed[str(folder)][0],) for folder in tree.parents}


def test_what_comes_and_goes_beside_the_files_changes_no_byte(tine, tmp_path):
    (tmp_path / "rtl").mkdir()
    (tmp_path / "rtl/tb.v").write_text("module tb; endmodule\n")
    image = tmp_path / "rtl/tools.img"
    tine.check("image", "-o", image, tmp_path / "rtl")
    first = image.read_bytes()
    (tmp_path / "beside").touch()
    tine.check("image", "-o", image, ".", cwd=tmp_path / "rtl")
    assert image.read_bytes() == first


def test_the_links_on_the_way_to_a_path_come_with_it(tine, tmp_path):
    top = tmp_path / "top"
    (top / "opt/v2/bin").mkdir(parents=True)
    (top / "opt/v2/bin/sim").write_text("sim")
    (top / "opt/v2/other").write_text("other")
    (top / "opt/current").symlink_to("v2")
    (top / "sim").symlink_to(top / "opt/../opt/current/bin/sim")
    assert names_below(pack(tine, "sim", cwd=top), top) == {"sim", "opt", "opt/current", "opt/v2", "opt/v2/bin", "opt/v2/bin/sim"}


@pytest.mark.parametrize("glob, gone", [("*.a", {"x.a", "doc/y.a"}), ("doc", {"doc", "doc/y.a"}), ("./doc/", {"doc", "doc/y.a"}),
                                        ("{top}/*.a", {"x.a"}), ("doc/*", {"doc/y.a"})])
def test_exclude_takes_names_and_paths(glob, gone, tine, tmp_path):
    top = tmp_path / "top"
    (top / "doc").mkdir(parents=True)
    for name in ("x.a", "x.so", "doc/y.a"):
        (top / name).touch()
    packed = pack(tine, "--exclude", glob.format(top=top), ".", cwd=top)
    assert names_below(packed, top) == {"x.a", "x.so", "doc", "doc/y.a"} - gone


def test_system_has_usr_without_local_and_little_of_etc(tine):
    packed = pack(tine, "--system", "--exclude", "/usr/*/*")
    assert {"/usr/bin", "/usr/lib", "/bin", "/lib64", "/etc/ld.so.cache", "/etc/alternatives"} <= set(packed)
    assert "/usr/local" not in packed
    of_etc = [path.name for path in map(Path, packed) if path.parent == Path("/etc")]
    wanted = ("python3*", "java*", "ld.so.cache", "alternatives", "os-release", "services")
    assert set(of_etc) == {path.name for glob in wanted for path in Path("/etc").glob(glob) if path.exists()}


@pytest.mark.parametrize("paths, words", [([], "would be empty"), (["missing"], "missing in an image: No such file"),
                                          (["loop"], "Too many levels"), (["/dev/null"], "only ordinary files")])
def test_a_bad_path_is_refused_and_the_old_image_stays(paths, words, tine, tmp_path):
    (tmp_path / "loop").symlink_to("loop")
    (tmp_path / "tools.img").write_text("old")
    refused = tine("image", "-o", "tools.img", *paths, cwd=tmp_path)
    assert refused.code == 2 and words in refused.stderr, refused
    assert (tmp_path / "tools.img").read_text() == "old"
