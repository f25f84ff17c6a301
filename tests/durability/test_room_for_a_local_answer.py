"""H120: what a local run saves for an abort must not take the room that its answer needs."""

import subprocess

import pytest

from harness.build import TINE
from harness.disks import can_mount

CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <random>
#include <string>
void Spin(long turns) { for (volatile long i = 0; i < turns;) i = i + 1; }
void Append(const std::string& name, long mebibytes, unsigned seed) {
  std::mt19937_64 random(seed);
  FILE* file = fopen(name.c_str(), "a");
  for (long i = 0; i < mebibytes << 17; ++i) {
    const auto word = random();
    fwrite(&word, 8, 1, file);
  }
  fclose(file);
}
int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "drop") {  // The answer has 8 MiB.
    for (int i = 0; i < 120; ++i) {
      const auto guess = tine::fork([=] { Append("guess", 1, i); });
      tine::fork([] { Spin(50'000'000); }).join();
    }
    return Append("sum", 8, 999), 0;
  }
  Append("log", 0, 0);  // The answer has 40 MiB.
  for (int i = 0; how == "root" && i < 40; ++i) Append("log", 1, i);
  tine::parallel_for(40, [&](std::size_t i) {
    if (how != "root") Append(how == "append" ? "log" : "log" + std::to_string(i), 1, i);
    Spin(100'000'000);
  });
}"""


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
@pytest.mark.parametrize("how", ["append", "drop"])
def test_an_answer_that_fits_the_disk_is_given(how, tine, compile_program):
    tine.home.mkdir()
    script = 'mount -t tmpfs -o size=64m,mode=700 disk "$TINE_HOME" && exec "$0" run --slots 2 --memory 2G "$1" -- "$2"'
    command = ["unshare", "-rm", "sh", "-c", script, TINE, compile_program(CODE), how]
    done = subprocess.run(command, env=tine.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 0, done.stderr[-600:]
