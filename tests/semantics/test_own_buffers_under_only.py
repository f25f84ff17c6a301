"""A reader or a writer with a buffer of its own gives the right bytes across only(...), or fails by name."""

import gzip
import re

import pytest

from harness.open_bugs import BrokenPromise, promise
from harness.verilated import verilate_text

GZFILE = r"""
#include <tine/tine.h>
#include <zlib.h>
int main(int, char** argv) {
  const std::string left_out = argv[1];
  gzFile log = gzopen("log.gz", "w");
  const auto put = [&](const char* word) {
    gzputs(log, word);
    if (left_out != word) gzflush(log, Z_FINISH);
  };
  put("before");
  auto children = tine::fork_each(2, [&](size_t) { if (*argv[2] == 'w') put("child"); }, {.keep = tine::only()});
  put("meanwhile");
  for (const auto& failure : children.join_all()) throw failure;
  gzclose(log);
}"""


@pytest.mark.parametrize("unfinished,children,text", [
    *((unfinished, "write", b"childchild") for unfinished in ("none", "before", "child", "meanwhile")),
    ("before", "idle", b""), ("meanwhile", "idle", b""),
])
def test_a_gzfile_is_whole(tine, compile_program, unfinished, children, text):
    outcome = tine.run(compile_program(GZFILE, "-lz"), "--", unfinished, children)
    assert outcome.code == 0 and gzip.decompress(outcome.files["log.gz"]) == b"beforemeanwhile" + text, outcome


TRACED = {
    "tb.sv": "module tb(input clk); endmodule",
    "main.cpp": r"""
#include <tine/tine.h>
#include <verilated_vcd_c.h>
#include "Vtb.h"
int main() {
  Verilated::traceEverOn(true);
  Vtb top;
  VerilatedVcdC wave;
  top.trace(&wave, 9), wave.open("wave.vcd");
  const auto step = [&](uint64_t time) { top.clk = !top.clk, top.eval(), wave.dump(time); };
  step(1);
  tine::parallel_for(2, [&](size_t i) { step(2 + i); if (i == 0) wave.close(); }, {.keep = tine::only()});
  step(4);
}""",
}


def test_a_waveform_has_each_tasks_steps_once(tine):
    outcome = tine.run(verilate_text(TRACED, "--trace", "-CFLAGS", "-std=c++20"))
    assert outcome.code == 0 and re.findall(rb"^#(\d)", outcome.files["wave.vcd"], re.M) == [b"1", b"2", b"3", b"4"], outcome


OWN = r"""
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>
int main(int, char** argv) {
  const int file = open("file", O_RDWR | O_CREAT, 0644);
  char buffer[2] = {'a'};
  int used = 1;
  if (*argv[1] == 'w') {
    tine::fork([&] { buffer[used++] = 'b', write(file, buffer, used); }, {.keep = tine::only()}).join();
    return write(file, buffer, used), 0;
  }
  pwrite(file, "abcdef", 6, 0), read(file, buffer, 2);
  const auto echo = [&] {
    if (used == 2) read(file, buffer, 2), used = 0;
    write(1, &buffer[used++], 1);
  };
  tine::fork([&] { echo(), echo(); }, {.keep = tine::only(used)}).join();
  echo();
}"""


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="A18: the parent has the child's index, and its own buffer")
def test_a_reader_of_which_only_the_index_is_kept_repeats_no_data(tine, compile_program):
    outcome = tine.run(compile_program(OWN), "--", "read")
    promise((outcome.code, outcome.stdout) != (0, "bcb"), outcome)
    assert outcome.code == 1 or outcome.stdout == "bcd", outcome


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="A20: the child and its parent both flush the parent's bytes")
def test_a_writer_of_the_programs_own_repeats_no_bytes(tine, compile_program):
    outcome = tine.run(compile_program(OWN), "--", "write")
    promise((outcome.code, outcome.files.get("file")) != (0, b"aba"), outcome)
    assert outcome.code == 1 or outcome.files["file"] == b"ab", outcome


def test_every_descriptor_at_a_files_end_follows_a_childs_append(tine, compile_program):
    outcome = tine.run(compile_program(r"""#include <fcntl.h>
    #include <tine/tine.h>
    #include <unistd.h>
    int main() {
      const int used = creat("file", 0644), other = open("file", O_WRONLY);
      tine::fork([&] { write(used, "c", 1); }).join();
      write(other, "p", 1);
    }"""))
    assert (outcome.code, outcome.files["file"]) == (0, b"cp"), outcome
