"""Whatever a bench and its children do to files, `after` finds them in the order of ages that Linux gives."""

import os
import random
import time

import pytest

from harness.images import image_of
from harness.listed import SUBJECT, by_name, write_list

NAMES = "abcdefg"
OLD = 1_500_000_000


class LinuxFolder:
    """Does each order of tests/lists/subject.cc in a real folder, once the clock of its files has moved on."""

    def __init__(self, folder):
        self.folder = folder
        folder.mkdir()
        for name in "ab":
            (folder / name).write_text("7")
            os.utime(folder / name, (OLD, OLD))

    def obey(self, order):
        verb, words = order.removeprefix("fork=1,").split("=")
        name, _, text = words.partition(",")
        clock, path = self.folder.parent / "clock", self.folder / name
        clock.touch()
        while clock.stat().st_mtime_ns <= max(self.times().values()):
            time.sleep(0.001)
            clock.touch()
        if verb == "rename":
            path.rename(self.folder / text)
        elif verb == "touch":
            os.utime(path, (0, int(text)) if text else None)
        else:
            with open(path, {"write": "w", "append": "a", "open": "r+"}[verb]) as file:
                file.write(text)

    def times(self):
        return {path.name: path.stat().st_mtime_ns for path in self.folder.iterdir()}


def ranks(times):
    return {name: sorted(set(times.values())).index(when) for name, when in times.items()}


def generate(rng, linux):
    made = rng.sample("cdef", 3)
    for name in made:
        linux.obey(f"write={name},1")
    orders, of_children = [], 0
    for _ in range(rng.randrange(1, 9)):
        own = sorted(name for name in linux.times() if name in NAMES)
        old, any_name = rng.choice(own), rng.choice(NAMES)
        orders.append(rng.choice([
            f"write={any_name},1", f"append={old},2", f"rename={old},{any_name}", f"rename={old},{any_name}", f"open={old}",
            f"touch={old}", f"touch={old},{rng.randrange(1, 4) * 100_000_000}", f"fork=1,write=child{of_children},3"]))
        of_children += orders[-1].startswith("fork")
        linux.obey(orders[-1])
    if rng.random() < 0.5:
        for order in f"fork=1,append={rng.choice(sorted(linux.times()))},4", "write=last,5":
            linux.obey(order)
            orders.append(order)
    return {"before": "; ".join(f"printf 1 >{name}" for name in made), "args": orders}


def times_in(text):
    return {name: int(when.replace(".", "")) for name, when in map(str.split, text.decode().splitlines())}


def run_list(tine, tmp_path, program, tests, **top):
    folder = tmp_path / "bench"
    folder.mkdir()
    (tmp_path / "old").write_text("7")
    listed = write_list(folder, tests, image=str(image_of("stat")), files={"a": "../old", "b": "../old"},
                        after="stat -c '%n %.9Y' $(for f in ? child* last; do [ -e $f ] && echo $f; done)", **top)
    ran = tine.run("--tests", listed, program)
    assert ran.code == 0, ran
    return {name: ranks(times_in(ran.files[f"{name}/stdout.log"])) for name in tests}


def test_generated_writes_renames_and_touches(tine, tmp_path, compile_program):
    folders = {f"seed{seed}": LinuxFolder(tmp_path / f"linux{seed}") for seed in range(60)}
    tests = {name: generate(random.Random(name), linux) for name, linux in folders.items()}
    found = run_list(tine, tmp_path, compile_program(SUBJECT), tests)
    for name, linux in folders.items():
        assert found[name] == ranks(linux.times()), tests[name]


BOOTS = """
#include <tine/tine.h>
#include <fstream>
int main() {
  for (const char* name : {"e", "c"}) std::ofstream(name) << 1;
  tine_branch();
  for (const char* name : {"g", "d"}) std::ofstream(name) << 1;
}"""


def test_the_files_of_a_shared_boot_are_older_than_a_tests(tine, tmp_path, compile_program):
    found = run_list(tine, tmp_path, compile_program(BOOTS), {"t": []}, branch_at="call")
    assert found["t"] == {"a": 0, "b": 0, "e": 1, "c": 2, "g": 3, "d": 4}


COPIES_A_TIME = """
#include <filesystem>
#include <fstream>
int main() {
  for (const char* name : {"c", "d"}) std::ofstream(name) << 1;
  std::filesystem::last_write_time("d", std::filesystem::last_write_time("c"));
}"""


@pytest.mark.parametrize("later", ["", " + std::chrono::hours(30)"])
def test_a_bench_that_copies_a_files_time_fails_by_name_if_it_has_an_after(later, tine, tmp_path, compile_program):
    """W946 and W3116."""
    listed = write_list(tmp_path, {"early": {"before": "true"}, "late": {"after": "true"}}, image=str(image_of("stat")))
    ran = tine.run("--tests", listed, compile_program(COPIES_A_TIME.replace('time("c")', f'time("c"){later}')))
    told = by_name(tine, ran.result["run"])
    assert told["early"]["verdict"] == "passed"
    assert told["late"]["verdict"] == "failed" and "/d to the start of 1970" in told["late"]["reason"]
