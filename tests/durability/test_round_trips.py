"""Any run, however its files and inputs repeat each other, is fetched, exported, backed up, imported and replayed whole."""

import hashlib
import random

import pytest

from harness.listed import by_name, write_list

CHUNK = 64 << 10
POOL_CHUNKS = 160
ODD_SIZES = [1, CHUNK - 1, CHUNK, CHUNK + 1, 3 * CHUNK]
# An argument is a file's name, or OFFSET,BYTES: a slice of the pool to add to the last file, or "!" to fail.
SLICER = r"""
#include <tine/tine.h>
#include <cstdio>
int main(int argc, char** argv) {
  FILE* file = nullptr;
  for (int i = 1; i < argc; ++i) {
    if (argv[i][0] == '!') return 1;
    if (std::size_t offset, size; std::sscanf(argv[i], "%zu,%zu", &offset, &size) == 2) {
      std::fwrite(tine::input("pool").data() + offset, 1, size, file);
    } else {
      if (file != nullptr) std::fclose(file);
      file = std::fopen(argv[i], "w");
    }
  }
}
"""


def draw_files(draw, number):
    """One test's, by name, as slices. Its wave fills a pack, so each test's bank is in another."""
    files = {"bank": [(number * CHUNK, CHUNK)], "empty": [], "wave": [(draw.randrange(CHUNK), 130 * CHUNK)]}
    for i in range(3):
        banks = [(draw.randrange(4) * CHUNK, CHUNK) for _ in range(6)]
        files[f"memory{i}"] = banks + [(draw.randrange(POOL_CHUNKS // 2 * CHUNK), draw.choice(ODD_SIZES)) for _ in range(2)]
    for i in range(draw.choice([0, 20, 600])):
        files[f"log{i}"] = [(draw.randrange(400), draw.randrange(3))]
    return files


def orders_for(files):
    return [word for name, slices in files.items() for word in (name, *(f"{at},{size}" for at, size in slices))]


def digests(files):
    return {name: hashlib.sha1(contents).hexdigest() for name, contents in files.items() if not name.endswith(".log")}


@pytest.mark.parametrize("seed", range(3))
def test_a_run_is_the_same_wherever_it_is_taken(start_cluster, tine, compile_program, tmp_path, seed):
    draw = random.Random(seed)
    (tmp_path / "pool").write_bytes(pool := draw.randbytes(POOL_CHUNKS * CHUNK))
    (inputs := tmp_path / "inputs").mkdir()
    for i in range(draw.choice([3, 100])):
        (inputs / str(i)).write_bytes(pool[draw.randrange(4) * CHUNK:][: draw.choice([0, i, CHUNK, 2 * CHUNK + i])])
    tests = {f"t{number}": draw_files(draw, number) for number in range(4)}
    orders = {test: orders_for(files) + draw.choice([[], ["!"]]) for test, files in tests.items()}
    wanted = digests(
        {f"{test}/{name}": b"".join(pool[at:at + size] for at, size in slices) for test in tests for name, slices in tests[test].items()}
    )

    first = start_cluster(3, "--slots", 1)
    given = "--input", f"pool={tmp_path / 'pool'}", "--input", f"inputs={inputs}", "--tests", write_list(tmp_path, orders)
    made = first.run(*given, compile_program(SLICER))
    assert digests(made.files) == wanted, made.stderr
    run = made.result["run"]
    first.check("export", run, tmp_path / "run.tine")
    tine.check("import", tmp_path / "run.tine")
    tine.check("export", "--all", tmp_path / "backup")
    second = start_cluster(1, "--slots", 2)
    second.check("import", tmp_path / "backup")
    for place in tine, second:
        fetched = place.wait(run)
        assert (fetched.code, digests(fetched.files)) == (made.code, wanted), fetched.stderr
        place.check("replay", run)


MANY_NAMES = r"""
#include <tine/tine.h>
#include <string>
int main() {
  tine::parallel_for(1000, [](std::size_t) {}, {.name = [](std::size_t i) { return std::to_string(i) + std::string(200, 'x'); }});
}
"""


def test_the_names_of_a_fork_are_read_however_many_bytes_they_take(tine, compile_program):
    run = tine.submit(compile_program(MANY_NAMES))
    tine.check("wait", run)
    assert by_name(tine, run).keys() == {f"{i}{'x' * 200}" for i in range(1000)}
