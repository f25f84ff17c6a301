"""Runs the night and the gate of docs/migrating.md as they are written."""

import re
import shutil
import subprocess
from xml.etree import ElementTree

from harness.build import BUILD, REPO
from harness.listed import write_list

BENCH = """
#include <cstdio>
#include <cstring>
int main(int, char** argv) {
  if (!strstr(BROKEN, argv[1])) return 0;
  printf("%%Error: tb.sv:7: %s is wrong\\n", argv[1]);
}"""


def recipe(title):
    return re.search(rf"^## {title}\n.*?```sh\n(.*?)```", (REPO / "docs/migrating.md").read_text(), re.M | re.S)[1]


def test_a_night_names_the_bad_commit_and_a_gate_passes_only_old_failures(tine, compile_program, tmp_path):
    (tmp_path / "alu/obj_dir").mkdir(parents=True)
    write_list(tmp_path / "alu", {"add": {"tags": ["smoke"]}, "mul": {"tags": ["smoke"]}, "soak": {}}, args=["{name}"])

    def follow(title, broken, **variables):
        shutil.copy(compile_program(f'#define BROKEN "{broken}"' + BENCH), tmp_path / "alu/obj_dir/Vtb")
        env = tine.env | variables | {"PATH": f"{BUILD / 'bin'}:{tine.env['PATH']}", "benches": "alu", "bench": "alu"}
        return subprocess.run(["sh", "-ec", recipe(title)], cwd=tmp_path, env=env, text=True, capture_output=True)

    assert follow("The night", "", night="monday", commit="good").returncode == 0
    report = follow("The night", "mul", night="tuesday", commit="bad")
    assert report.returncode == 0 and re.search(r"came with the program of run \w+ \(night tuesday, commit=bad\)", report.stdout), report
    assert len(ElementTree.parse(tmp_path / "night.xml").findall(".//failure")) == 1

    assert follow("A gate before a merge", "mul soak", night="tuesday").returncode == 0
    assert follow("A gate before a merge", "mul add", night="tuesday").returncode == 1
    assert [case.get("name") for case in ElementTree.parse(tmp_path / "gate.xml").iter("testcase")] == ["add", "mul"]
