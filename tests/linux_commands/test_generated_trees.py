"""In random trees with links, permissions, times and holes, a command, each step and --out have what Linux gives."""

import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.listed import write_list

TOOL = Path(__file__).parent / "programs/tree_tool.cc"
SEEDS = range(int(os.environ.get("TREE_SEEDS", "4")))
TESTS = 16
MODES = [0o644, 0o644, 0o755, 0o444, 0o640, 0o750, 0o555]
LAST_OLD_SECOND = 1_500_000_000  # What `files` gives is newer than all the rest.
FRESH = ["n0", "n1", "n2"]


def make_file(path, draw, second):
    with open(path, "wb") as file:
        for page in sorted(draw.sample(range(40), draw.randrange(3))) if draw.random() < 0.4 else [0]:
            file.seek(page * 4096)
            file.write(b"h%d" % draw.randrange(1000))
        if draw.random() < 0.2:
            file.truncate(200_000)
    path.chmod(draw.choice(MODES))
    os.utime(path, (second, second))


def make_project(top, seed):
    """The list is in `list`, `image` names `named`, `files` names `given`, and only links lead to `far`."""
    draw = random.Random(seed)
    seconds = draw.sample(range(10**9, LAST_OLD_SECOND), 200)
    folders = [top / name for name in ("list", "list/own", "named", "far/a", "far/b")]
    for number in range(5):
        folders.append(draw.choice(folders[:1] + folders) / f"d{number}")
    for folder in [*folders, top / "given/sub"]:
        folder.mkdir(parents=True)
    files = [draw.choice(folders) / f"f{number}" for number in range(10)]
    for file in files:
        make_file(file, draw, seconds.pop())
    for name, age in zip(("g0", "g1", "sub/g2"), draw.sample(range(1, 99), 3)):
        make_file(top / "given" / name, draw, LAST_OLD_SECOND + age)
    links = []
    for number in range(7):
        link = draw.choice(folders[:1] * 5 + folders) / f"l{number}"
        target = draw.choice(folders[1:] * 2 + files + links + [top / "nowhere/at-all"])
        link.symlink_to(os.path.relpath(target, link.parent))
        links.append(link)
    for folder in folders:
        folder.chmod(draw.choice([0o755, 0o750, 0o775]))
        os.utime(folder, (0, seconds.pop()))


def paths_in(folder, depth=3):
    for path in sorted(folder.iterdir()):
        yield path
        if path.is_dir() and depth > 1:
            yield from paths_in(path, depth - 1)


def draw_orders(draw, files, folders):
    def order():
        fresh = os.path.normpath(f"{draw.choice([*folders, '.', '.'])}/{draw.choice(FRESH)}")
        file = draw.choice([draw.choice(files), fresh])
        either = draw.choice([file, file, draw.choice(folders)])
        return draw.choice([f"write={file},{draw.randrange(99)}", f"write={fresh},{draw.randrange(99)}",
                            f"poke={file},{draw.randrange(50)}", f"resize={file},{draw.randrange(300_000)}",
                            f"chmod={either},{draw.choice(MODES)}", f"touch={either}",
                            f"date={either},{draw.randrange(10**8, 10**9)}", f"remove={file}", f"chmod={fresh},{draw.choice(MODES)}"])

    return ["show", *(order() for _ in range(draw.randrange(1, 10))), "show"]


def draw_bench(draw, folders):
    """It sees none of the images, so it keeps to names that they lack."""
    orders = [f"mode={name}" for name in FRESH]
    for number in range(draw.randrange(4)):
        folder, name = draw.choice(folders), draw.choice(FRESH)
        orders += draw.choice([[f"way={folder}", f"write={folder}/b{number},{number}"], [f"write={name},7"],
                               [f"chmod={name},{draw.choice(MODES)}"]])
    return orders


def without_dates(text):
    """Files have only the order of their times, and folders whether they have changed."""
    rows = [line.split(" ", 4) for line in text.splitlines()]
    times = sorted({int(row[3]) for row in rows if row[1] == "file"})

    def age(kind, time):
        return time if time < LAST_OLD_SECOND * 10**9 else times.index(time) if kind == "file" else "new"

    return [(path, kind, mode, age(kind, int(time)), rest) for path, kind, mode, time, rest in rows]


def run_natively(parts, top, seed, given_at):
    make_project(top, seed)
    subprocess.run(["cp", "-a", "--sparse=auto", top / "given", top / "list" / given_at], check=True)
    for folder in (top / "list" / given_at, top / "list" / given_at / "sub"):
        folder.chmod(0o755)
    old = {path.resolve(): path.read_bytes() for path in paths_in(top / "list", 6) if path.is_file()}
    return "".join(subprocess.run(words, cwd=top / "list", check=True, capture_output=True, text=True).stdout for words in parts), old


def check_delivery(out, folder, old, case):
    delivered = [path for path in out.rglob("*") if not path.is_dir() and path.suffix != ".log"]
    ends = set()
    for path in delivered:
        own = folder / path.relative_to(out)
        assert path.read_bytes() == own.read_bytes(), (path, case)
        ends.add(own.resolve())
        assert own.is_symlink() or oct(path.stat().st_mode) == oct(own.stat().st_mode & ~0o022), (path, case)
    changed = {path.resolve() for path in paths_in(folder, 6) if path.is_file() and old.get(path.resolve()) != path.read_bytes()}
    assert changed <= ends, case


@pytest.mark.parametrize("seed", SEEDS)
def test_every_part_and_the_out_folder_have_the_tree_that_linux_gives(seed, tine, tmp_path, compile_program):
    draw, top, tool = random.Random(seed), tmp_path / "project", tmp_path / "tool"
    subprocess.run(["g++", "-std=c++20", "-static", TOOL, "-o", tool], check=True)
    tine.check("image", "-o", tmp_path / "tool.img", tool)
    make_project(top, seed)
    names = {path: str(path.relative_to(top / "list")) for path in paths_in(top / "list")}
    folders = [name for path, name in names.items() if path.is_dir()]
    given_at = f"{draw.choice(folders)}/given"
    files = [name for path, name in names.items() if path.is_file()] + [f"{given_at}/{name}" for name in ("g0", "g1", "sub/g2")]
    tests = {}
    for number in range(TESTS):
        first, last = ([str(tool), *draw_orders(draw, files, folders)] for _ in range(2))
        tests[f"t{number}"] = {"before": first, "args": draw_bench(draw, folders), "after": last} if number % 4 else {"command": first}
    listed = write_list(top / "list", tests, image=["../../tool.img", "../named"], files={given_at: "../given"})
    ran = tine("run", "--tests", listed, "--out", tmp_path / "out", compile_program(TOOL), umask=0o022)
    assert ran.code == 0, ran

    def compare(name):
        test = tests[name]
        parts = [test["command"]] if "command" in test else [test["before"], [tool, *test["args"]], test["after"]]
        text, old = run_natively(parts, tmp_path / name, seed, given_at)
        own = (tmp_path / "out" / name / "stdout.log").read_text()
        for ours, theirs in zip(own.split("tree\n"), text.split("tree\n"), strict=True):
            assert without_dates(ours) == without_dates(theirs), f"{name}: {test}"
        check_delivery(tmp_path / "out" / name, tmp_path / name / "list", old, f"{name}: {test}")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(compare, tests))
