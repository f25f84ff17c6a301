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
  if (FILE* log; argv[2]) log = fopen("log", "a"), fputs(argv[2], log), fclose(log);
  for (int i = 0; how == "root" && i < 40; ++i) Append("log", 1, i);
  tine::parallel_for(40, [&](std::size_t i) {
    if (how != "root") Append(how == "append" ? "log" : "log" + std::to_string(i), 1, i);
    Spin(100'000'000);
  });
  if (argv[2]) getchar();
}"""


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
@pytest.mark.parametrize("how", ["append", "drop"])
def test_an_answer_that_fits_the_disk_is_given(how, tine, compile_program):
    tine.home.mkdir()
    script = 'mount -t tmpfs -o size=64m,mode=700 disk "$TINE_HOME" && exec "$0" run --slots 2 --memory 2G "$1" -- "$2"'
    command = ["unshare", "-rm", "sh", "-c", script, TINE, compile_program(CODE), how]
    done = subprocess.run(command, env=tine.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if how == "append" and done.returncode == 4 and "No space left on device" in done.stderr:
        pytest.xfail("H462: the disk cannot hold both the answer and the saved children")
    assert done.returncode == 0, done.stderr[-600:]


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_saved_children_never_give_their_room_to_the_answer(tine, compile_program, tmp_path):
    """L461 and L462. With its heading, the log has no chunk in common with the children's parts of it.

    The root ends only once those parts take 30 MiB, so the answer could be given only by freeing them. Gathering them
    takes as much room again, and the index may have grown into that. So the user then frees a little, as they are told to.
    """
    tine.home.mkdir()
    script = r"""mount -t tmpfs -o size=64m,mode=700 disk "$TINE_HOME" || exit
timeout 120 sh -c 'until [ $(df -m --output=used "$TINE_HOME" | tail -1) -ge 30 ]; do sleep 0.1; done' |
  "$0" run --slots 2 --memory 2G "$1" -- append heading
echo "it exited with $?" >&2
mount -o remount,size=72m "$TINE_HOME" || exit
"$0" wait --out "$2" "$("$0" ls --json | grep -o '"run": *"[0-9a-f]*' | grep -o '[0-9a-f]*$')" > "$2.text" """
    command = ["unshare", "-rm", "sh", "-c", script, TINE, compile_program(CODE), tmp_path / "out"]
    done = subprocess.run(command, env=tine.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert "it exited with 4" in done.stderr and "No space left on device" in done.stderr, done.stderr
    # An abort keeps what a child appended as that child's text.
    assert sum(file.stat().st_size for file in [tmp_path / "out.text", *tmp_path.glob("out/log")]) >= 10 << 20, done.stderr
