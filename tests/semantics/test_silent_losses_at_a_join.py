"""A parent sees what its child left, or the job fails."""

import pytest

SOURCE = r"""
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <fstream>
char buffer[4];
int main(int, char** argv) {
  const std::string how = argv[1];
  const bool is_control = *argv[2] == 'c';
  int ends[2];
  pipe(ends);
  if (how == "mark" || how == "pipe") {
    tine::fork_each(1, [&](size_t) {
      std::ofstream("/tmp/failed").flush(), write(ends[1], "F", 1);
      if (!is_control) std::exit(1);
    }).join_all();
    close(ends[1]);
    std::printf((how == "mark" ? access("/tmp/failed", F_OK) == 0 : read(ends[0], buffer, 1) == 1) ? "FAIL" : "pass");
  }
  if (how == "input") {
    tine::fork([] { unlink("data"); }, {.keep = tine::only()}).join();
    return access("data", F_OK) == 0 || access("/in/data", F_OK) != 0;
  }
  if (how.starts_with("time")) {
    const timespec old[] = {{5, 0}, {5, 0}};
    std::ofstream("log").flush(), utimensat(AT_FDCWD, "log", old, 0);
    if (how == "time") tine::fork([] { std::ofstream("log", std::ios::app) << "more"; }).join();
    else dup2(open("log", O_WRONLY), 1), tine::fork([] { std::puts("more"); }).join();
    struct stat status;
    return stat("log", &status) != 0 || status.st_mtime == 5;
  }
  if (how == "poll") {
    write(ends[1], "x", 1), tine::fork([&] { read(ends[0], buffer, 1); }).join();
    pollfd asked = is_control ? pollfd{ends[1], POLLOUT} : pollfd{ends[0], POLLIN};
    std::printf("%d", poll(&asked, 1, 0));
  }
  if (how == "reader") {
    std::ofstream("data") << "0123456789";
    struct { int file; char *next, *end; } reader = {open("data", O_RDONLY), buffer, buffer};
    const auto three = [&] {
      for (int i = 0; i < 3; ++i) {
        if (reader.next == reader.end) reader.end = (reader.next = buffer) + read(reader.file, buffer, 4);
        std::putchar(*reader.next++);
      }
    };
    three(), tine::fork(three, {.keep = is_control ? tine::only(reader, buffer) : tine::only(reader)}).join(), three();
  }
  if (how == "options") {
    std::string verdict = is_control ? "none" : "?";
    const tine::ForkOptions options = {.keep = tine::only(verdict)};
    verdict = "none";
    tine::fork([&] { verdict = "FAIL"; }, options).join();
    std::printf("%s", verdict.c_str());
  }
}"""


@pytest.mark.parametrize("side", ["control", "trigger"])
def test_a_reader_that_is_kept_in_part_has_no_position(tine, compile_program, side):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", "reader", side)
    assert outcome.code == 1 and "no position" in outcome.stderr, outcome


@pytest.mark.parametrize("how,side", [("mark", "control"), ("pipe", "control"), ("options", "control"), ("options", "trigger"),
                                      ("mark", "trigger"), ("pipe", "trigger")])
def test_the_verdict_reaches_the_parent(tine, compile_program, how, side):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how, side)
    assert (outcome.code, outcome.stdout) == (0, "FAIL"), outcome


def test_an_input_that_a_child_removed_is_gone(tine, compile_program):
    outcome = tine.run("--no-backtrace", "--input", f"data={__file__}", compile_program(SOURCE), "--", "input", "trigger")
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("how", ["time", "time by text"])
def test_a_childs_write_changes_a_time_that_its_parent_set(tine, compile_program, how):
    assert tine.run("--no-backtrace", compile_program(SOURCE), "--", how, "trigger").code == 0


def test_poll_never_shows_bytes_that_a_child_took(tine, compile_program):
    room, left = (tine.run("--no-backtrace", compile_program(SOURCE), "--", "poll", side) for side in ("control", "trigger"))
    assert (room.code, room.stdout) == (0, "1"), room
    assert left.code == 1 and "a child read from a pipe" in left.stderr, left
