"""What is within a stated limit works, and what is past it is refused."""

import json
import subprocess

import pytest

from harness.build import TINE

LEAKS_BY_SBRK = r"""
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  std::printf("%d", tine::fork([] {
    int mebibytes = 0;
    while (mebibytes < 64 && sbrk(1 << 20) != reinterpret_cast<void*>(-1)) ++mebibytes;
    return mebibytes;
  }, {.heap_bytes = 8 << 20}).join());
}
"""

WRITES_BELOW_FOLDERS = r"""
#include <filesystem>
#include <fstream>
int main(int, char** argv) {
  std::filesystem::create_directories(std::filesystem::path(argv[1]).parent_path());
  std::ofstream(argv[1]) << "dump";
}
"""


def test_heap_bytes_stops_a_child_that_leaks_by_sbrk(tine, compile_program):
    assert int(tine.check("run", compile_program(LEAKS_BY_SBRK))) <= 8


@pytest.mark.parametrize("parts", [11, 38])
def test_an_output_may_have_a_name_of_over_a_thousand_bytes(parts, tine, compile_program, tmp_path):
    name = "/".join(["unit" * 25] * parts)
    outcome = tine.run(compile_program(WRITES_BELOW_FOLDERS), "--", name)
    assert (outcome.code, outcome.files) == (0, {name: b"dump"}), outcome
    tine.check("export", outcome.result["run"], tmp_path / "export")
    tine.check("replay", tine.check("import", tmp_path / "export").strip())


@pytest.mark.parametrize("key", ["%s = 1", "[%s]", "a = { %s = 1 }"])
@pytest.mark.parametrize("part", [".a", ' . "a"', ".'a'"])
def test_a_key_of_very_many_parts_is_refused(key, part, tine, compile_program, tmp_path):
    (tmp_path / "tests.toml").write_text("\n" + key % ("a" + part * 200_000) + '\n[[test]]\nname = "smoke"\n')
    done = tine("run", "--tests", tmp_path / "tests.toml", compile_program(WRITES_BELOW_FOLDERS))
    assert done.code == 2 and "tests.toml:2: a key may have 64 dotted parts" in done.stderr, done


@pytest.mark.parametrize("key", ["expect", "logs"])
def test_defaults_that_make_a_list_too_large_are_refused_in_little_memory(key, tine, compile_program, tmp_path):
    names = [f"signature_of_bank_{index}.txt" for index in range(2000)]
    (tmp_path / "golden").write_text("0")
    value = "{ " + ", ".join(f'"{name}" = "golden"' for name in names) + " }" if key == "expect" else json.dumps(names)
    (tmp_path / "tests.toml").write_text(f"{key} = {value}\n" + "".join(f'[[test]]\nname = "t{index}"\n' for index in range(60_000)))
    command = ["prlimit", f"--data={2 << 30}", TINE, "run", "--tests", tmp_path / "tests.toml", compile_program(WRITES_BELOW_FOLDERS)]
    done = subprocess.run(command, env=tine.env, capture_output=True, text=True)
    assert done.returncode == 2 and "split the list into jobs" in done.stderr, done
