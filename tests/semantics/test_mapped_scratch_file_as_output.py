"""Stores to a shared mapping reach its file, also when a child then renames that file into /out."""

import pytest

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
int main(int, char** argv) {
  const std::string how = argv[1];
  const int file = open("/tmp/image", O_RDWR | O_CREAT, 0644);
  write(file, "old", 3);
  void* image = mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  const auto dump = [&] {
    std::memcpy(image, "NEW", 3), msync(image, 3, MS_SYNC);
    if (how == "control") munmap(image, 3);
    std::rename("/tmp/image", "/out/image");
    if (how == "unmapped") munmap(image, 3);
  };
  how == "everything" ? tine::fork(dump).join() : tine::fork(dump, {.keep = tine::only()}).join();
}"""


@pytest.mark.parametrize("how", ["control", "mapped", "unmapped"])
def test_the_output_has_the_childs_stores(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how)
    assert (outcome.code, outcome.files) == (0, {"image": b"NEW"}), outcome


def test_a_parent_whose_mapping_would_miss_the_output_fails_by_name(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", "everything")
    assert outcome.code == 1 and "a child renamed /tmp/image" in outcome.stderr, outcome
