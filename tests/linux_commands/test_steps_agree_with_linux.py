"""Random work on files by `before`, a bench and `after` gives what the same three give on Linux, one after another."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.command import files_in
from harness.images import image_of
from harness.listed import by_name, write_list

BENCH = Path(__file__).parent / "programs/file_bench.cc"
SEEDS = range(int(os.environ.get("STEP_SEEDS", 3)))

GIVEN = {"a": "given a\n", "d/x": "given x\n", "d/e/y": "given y\n"}  # By `files`.
OLD = {"old": "old\n", "old_d/z": "old z\n", "old_d/e/w": "old w\n", "old_fixed": "fixed\n"}  # In the list's folder.
NAMES = ["a", "b", "d", "d/x", "d/e", "d/e/y", "n", "n/m", "n/m/k", "sim.log"]
ONLY_FOR_STEPS = ["old", "old_d", "old_d/z", "old_d/e", "old_d/e/w", "../rtl/top.v", "../rtl", "../made/deep"]
LONG = "x" * 70_000
TREE = 'tree() { for f in "$1"/*; do if [ -d $f ]; then echo $f/; [ -L $f ] || tree $f; elif [ -f $f ]; then echo $f; cat $f; fi; done; }'


def draw_word(draw, long="$LONG"):
    return draw.choice([f"w{draw.randrange(100)}"] * 8 + ["PASSED", "PASSED", long]) if draw.random() > 0.01 else "MISMATCH"


def draw_step(draw):
    def line():
        name, other, word = draw.choice(NAMES + ONLY_FOR_STEPS), draw.choice(NAMES + ONLY_FOR_STEPS), draw_word(draw)
        way = f"mkdir -p {os.path.dirname(name) or '.'};"
        return draw.choice([f"{way} echo {word} >{name}"] * 3 + [
            f"{way} echo {word} >>{name}", f"rm -rf {name}", f"rm -f {name}", f"mkdir -p {name}", f"{way} mv -T {other} {name}",
            f"{way} : >{name}", f"echo {word}", f"printf {word}", f"cat {name}", "ln -s old_fixed to_file", "ln -sT d to_folder",
            f"[ -e {name} ] || exit 3" if draw.random() < 0.2 else "echo PASSED"])

    lines = [f"{{ {line()}; }} 2>/dev/null" for _ in range(draw.randrange(12))]
    return "\n".join([TREE, "tree ..", *lines, f"echo {draw_word(draw)} >&2"])


def draw_bench(draw):
    def order():
        name, other, word = draw.choice(NAMES), draw.choice(NAMES), draw_word(draw, LONG)
        return draw.choice([f"write={name},{word}", f"append={name},{word}", f"remove={name}", f"remove={name}", f"mkdir={name}",
                            f"move={name},{other}", f"show={name}", "show=to_folder/x", f"say={word}", f"warn={word}",
                            f"need={name}" if draw.random() < 0.2 else "tree"])

    return ["tree", *(order() for _ in range(draw.randrange(8)))]


def fill(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def run_natively(test, bench, folder):
    """The part that failed it, if any; each stream's text; and the files that are left."""
    text, said = {"stdout.log": b"", "stderr.log": b""}, b""
    for part, words in (("before", ["sh", "-c", test["before"]]), ("bench", [bench, *test["args"]]),
                        ("after", ["sh", "-c", test["after"]])):
        if not test.get(part, True):
            continue
        done = subprocess.run(words, cwd=folder, capture_output=True, env={"PATH": "/usr/bin", "LONG": LONG})
        for log, more in zip(text, (done.stdout, done.stderr)):
            text[log] += b"\n" * bool(more and text[log] and not text[log].endswith(b"\n")) + more
            if part == "bench":
                (folder / log).write_bytes(more)
        said += (done.stdout + done.stderr) * (part != "before")
        if done.returncode != 0 or b"MISMATCH" in done.stdout + done.stderr:
            return part, text
    return (None if b"PASSED" in said else "bench"), text


@pytest.mark.parametrize("seed", SEEDS)
def test_random_steps_have_the_verdicts_text_and_files_of_linux(seed, tine, tmp_path, compile_program):
    draw, folder = random.Random(seed), tmp_path / "project/bench"
    fill(folder, OLD | {"../rtl/top.v": "module\n"})
    fill(tmp_path / "given", GIVEN)
    tests = {f"t{number}": {"before": draw_step(draw) * (number % 8 != 0), "args": draw_bench(draw),
                            "after": draw_step(draw) * (number % 8 != 1)}
             for number in range(40)}
    for name in tests:
        shutil.copytree(folder.parent, tmp_path / name)
        fill(tmp_path / name / "bench", GIVEN)
    listed = write_list(folder, tests, image=[str(image_of("cat", "ln", "mkdir", "mv", "rm")), "../rtl"], fail="MISMATCH",
                        env={"LONG": LONG},
                        files={"a": "../../given/a", "d": "../../given/d"}, **{"pass": "PASSED"})
    ran = tine.run("--tests", listed.rename(folder / ".list"), compile_program(BENCH))
    told = by_name(tine, ran.result["run"])
    subprocess.run(["g++", "-std=c++20", BENCH, "-o", tmp_path / "native"], check=True)
    failed_parts = set()
    for name, test in tests.items():
        part, text = run_natively(test, tmp_path / "native", tmp_path / name / "bench")
        failed_parts.add(part)
        case = f"{name}: {told[name]}\n{test['before']}\n{test['args']}\n{test['after']}".replace(LONG, "LONG")
        reason = told[name].get("reason")
        assert (reason and (reason.split()[0] if " failed: " in reason[:15] else "bench") or None) == part, case
        left = files_in(tmp_path / name / "bench") | text
        delivered = {path.removeprefix(f"{name}/"): contents for path, contents in ran.files.items() if path.startswith(f"{name}/")}
        changed = {path for path, contents in left.items() if (GIVEN | OLD).get(path, "?").encode() != contents}
        assert "to_file" not in delivered, case  # It leads to a file that no part wrote.
        changed.discard("to_file")
        changed.discard("to_folder")  # A link that only later leads to a file need not be delivered.
        assert delivered == {path: left.get(path) for path in changed | set(delivered)}, case
    assert {None, "bench"} < failed_parts
