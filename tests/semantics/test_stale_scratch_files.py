"""However a child changes a scratch file, its parent never takes the old bytes for the new."""

import pytest

SOURCE = """
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
int main(int, char** argv) {
  const std::string how = argv[1];
  std::ofstream(how == "from_out" ? "v" : "/tmp/v") << (how == "empty" ? "" : "PASS");
  if (how == "from_out") std::rename("v", "/tmp/v");
  tine::fork([&] {
    if (how == "unlink") std::remove("/tmp/v");
    if (how == "rename") {
      std::ofstream("/tmp/new") << "FAIL";
      std::rename("/tmp/new", "/tmp/v");
    } else if (how == "map") {
      munmap(std::memcpy(mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_SHARED, open("/tmp/v", O_RDWR), 0), "FAIL", 4), 4);
    } else if (how == "text") {
      std::freopen("/tmp/v", "a", stdout);
      tine::fork([] { std::puts("FAIL"); }).join();
    } else {
      std::ofstream("/tmp/v", std::ios::app) << "FAIL";
    }
  }).join();
  std::filesystem::copy_file("/tmp/v", "report");
}"""


@pytest.mark.parametrize("how", ["control", "rename", "unlink", "map", "text", "from_out", "empty"])
def test_old_bytes_do_not_pass_for_new(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how)
    assert outcome.code == 1 and "never merged" in outcome.stderr, outcome


def test_an_unlinked_file_that_children_wrote_cannot_be_read_after_their_join(tine, compile_program):
    source = """
    #include <tine/tine.h>
    #include <unistd.h>
    #include <cstdlib>
    int main() {
      char name[] = "/out/scratchXXXXXX", text[8];
      const int file = mkstemp(name);
      write(file, "hello", 5), unlink(name);
      tine::parallel_for(2, [&](size_t) { write(file, "!", 1); });
      pread(file, text, sizeof text, 0);
    }
    """
    outcome = tine.run(compile_program(source))
    assert outcome.code == 1 and "never merged" in outcome.stderr, outcome
