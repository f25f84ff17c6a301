"""What may still be done with a scratch file that a joined child has changed."""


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


def test_a_descriptor_does_not_follow_a_childs_rename(tine, compile_program):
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
    assert outcome.code == 1 and "a child renamed /tmp/old" in outcome.stderr, outcome
