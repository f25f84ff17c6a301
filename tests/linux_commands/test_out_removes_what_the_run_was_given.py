"""L3709: --out removes an earlier output that was this run's stdin, if it read only a part, or was in a folder of `image`."""

import pytest

from harness.images import image_of
from harness.listed import write_list

PROGRAM = """#include <cstdlib>
#include <fstream>
#include <iostream>
int main() {
  std::string line;
  while (std::getline(std::cin, line) && std::getenv("READ_ALL")) continue;
  std::ofstream file(std::getenv("NAME"));
  for (int i = 0; i < 400000; ++i) file << i << "\\n";
}
"""


def stdin_is_kept(tine, tmp_path, program, *flags):
    out = tmp_path / "out"
    tine.check("run", "--name", "job", "--out", out, "--env", "NAME=first", program)
    tine.check("run", "--name", "job", "--out", out, "--env", "NAME=second", *flags, program, stdin=(out / "first").read_bytes())
    return (out / "first").exists()


def test_out_spares_a_stdin_of_which_the_run_read_only_the_start(tine, tmp_path, compile_program):
    assert stdin_is_kept(tine, tmp_path, compile_program(PROGRAM))


def test_control_it_read_all(tine, tmp_path, compile_program):
    assert stdin_is_kept(tine, tmp_path, compile_program(PROGRAM), "--env", "READ_ALL=1")


@pytest.mark.parametrize("key", ["image", "files"])
def test_out_spares_a_file_of_a_folder_that_the_list_names(key, tine, tmp_path):
    folder, out, image = tmp_path / "list", tmp_path / "out", [str(image_of("cat"))]
    folder.mkdir()
    tine.check("run", "--tests", write_list(folder, {"t": {"command": "echo 1 >rom"}}, image=image), "--out", out)
    top = {"image": [*image, "../out"]} if key == "image" else {"image": image, "files": {"last": "../out"}}
    command = "cat ../out/t/rom" if key == "image" else "cat last/t/rom"
    tine.check("run", "--tests", write_list(folder, {"t": {"command": command}}, **top), "--out", out)
    assert (out / "t/rom").exists()
