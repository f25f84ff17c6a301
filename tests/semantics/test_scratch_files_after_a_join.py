"""What may still be done with a scratch file that a joined child has changed."""

import pytest


def test_children_of_a_second_round_may_append_by_gzopen(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(r"""#include <tine/tine.h>
    #include <zlib.h>
    int main() {
      for (int round = 0; round < 2; ++round) {
        tine::parallel_for(3, [](size_t) {
          gzFile log = gzopen("/tmp/log", "ab");
          gzputs(log, "line"), gzclose(log);
        });
      }
    }""", "-lz"))
    assert outcome.code == 0, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W242: the parent's descriptor does not follow the rename")
def test_a_descriptor_follows_a_childs_rename(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(r"""#include <fcntl.h>
    #include <tine/tine.h>
    #include <unistd.h>
    #include <filesystem>
    int main() {
      const int file = open("/tmp/old", O_WRONLY | O_CREAT | O_APPEND, 0644);
      tine::fork([] { rename("/tmp/old", "/tmp/new"); }).join();
      write(file, "abc", 3);
      printf("%zu", std::filesystem::file_size("/tmp/new"));
    }"""))
    assert outcome.stdout == "3" or "a child changed" in outcome.stderr, outcome
