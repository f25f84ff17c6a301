"""A child's bytes come with the state of their writer, or a task fails by name."""

import gzip
import re
import subprocess

import pytest

from harness.open_bugs import BrokenPromise, promise
from harness.verilated import verilate_text

SOURCE = r"""
#include <sys/stat.h>
#include <tine/tine.h>
#include <zlib.h>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>
int main(int, char** argv) {
  const std::string how = argv[1];
  const auto each = [](auto child) { tine::fork_each(3, child, {.keep = tine::only()}).join_all(); };
  gzFile log = gzopen("log.gz", "w");
  const auto second_fails = [&](int i) {
    gzprintf(log, "%d", i), gzflush(log, Z_SYNC_FLUSH);
    if (i == 1) abort();
    if (!std::set<std::string>{"unfinished", "beside", "first", "below", "idle"}.contains(how)) gzflush(log, Z_FINISH);
  };
  if (how == "only") each(second_fails);
  if (how == "beside") tine::fork_each(2, second_fails).join_all();
  for (int i = 0; i < 3 && how.ends_with("finished"); ++i) tine::fork_each(1, [&](int) { second_fails(i); }).join_all();
  if (how == "whole") tine::fork_each(2, second_fails).join_all();
  if (how == "first") tine::fork_each(2, [&](int i) { i == 0 ? second_fails(1) : second_fails(2); }).join_all();
  if (how == "below") tine::fork_each(2, [&](int i) {
    i == 0 ? second_fails(0) : void(tine::fork_each(1, [&](int) { second_fails(1); }).join_all());
  }).join_all();
  if (how == "idle") tine::fork_each(2, [&](int i) { i == 0 ? second_fails(0) : abort(); }).join_all();
  if (how == "repeated") {
    gzputs(log, "held");
    auto child = tine::fork_each(1, [&](int) { second_fails(1); });
    gzflush(log, Z_FINISH), child.join_all();
  }
  if (how == "closed") tine::fork_each(1, [&](int) { gzputs(log, "0"), gzclose(log), abort(); }).join_all();
  if (how == "stopped") each([&](int i) { if (i == 1) gzputs(log, "0"), gzflush(log, Z_SYNC_FLUSH), gzwrite(log, (void*)8, 9); });
  const auto damage = [&](int i) { if (i == 1) gzputs(log, "0"), gzflush(log, Z_SYNC_FLUSH), memset(log + 1, 0, 8), abort(); };
  if (how == "damaged") each(damage);
  if (how == "damaged below") each([&](int) { each(damage); });
  if (how == "inside") tine::fork_each(2, [&](int i) {
    gzputs(log, "0"), i == 0 ? void(gzflush(log, Z_SYNC_FLUSH)) : (gzclose(log), abort());
  }).join_all();
  if (how == "header") gzflush(log, Z_SYNC_FLUSH), tine::fork([&] { second_fails(0); }, {.keep = tine::only()}).join();
  gzputs(log, "."), gzclose(log);
  if (how == "append") each([&](int i) { log = gzopen("log.gz", "a"), gzprintf(log, "%d", i), gzclose(log); });

  std::wofstream first("text"), text(std::move(first));
  if (how == "wide") each([&](int i) { text << i; });
  if (how == "file_size") each([](int) { std::ofstream("text", std::ios::app) << std::filesystem::file_size("text"); });
  if (how == "look") each([&](int i) { i == 0 ? void(text << "012") : void(std::filesystem::file_size("text")); });
  if (struct stat status; how == "stat") each([&](int) { stat("text", &status), text << status.st_size; });
}"""

TRACED = {
    "tb.sv": "module tb(input clk); endmodule",
    "main.cpp": r"""
#include <fcntl.h>
#include <tine/tine.h>
#include <verilated_fst_c.h>
#include "Vtb.h"
int main(int, char** argv) {
  const std::string how = argv[1];
  Verilated::traceEverOn(true);
  Vtb top;
  VerilatedFstC wave;
  top.trace(&wave, 9), wave.open("wave.fst");
  const auto run = [&](uint64_t from) { for (int i = 0; i < 5; ++i) top.clk = !top.clk, top.eval(), wave.dump(from + i); };
  run(0);
  if (how == "fatal") tine::fork_each(2, [](int) { vl_fatal("x", 1, "", "no"); }, {.keep = tine::only()}).join_all();
  if (how == "fatal keeping all") tine::fork_each(2, [](int) { vl_fatal("x", 1, "", "no"); }).join_all();
  if (how == "closed keeping all") tine::parallel_for(2, [&](int) { wave.close(); });
  if (how == "beside") tine::parallel_for(2, [](int) { tine::fork([] {}, {.keep = tine::only()}).join(); });
  if (how == "descriptor") tine::parallel_for(2, [](int i) { creat(i == 0 ? "a" : "b", 0644); });
  if (how == "only" || how == "all") tine::fork([&] { run(5); }, {.keep = how == "all" ? tine::everything() : tine::only()}).join();
  const auto apart = [](auto child) { tine::fork(child, {.keep = tine::only()}).join(); };
  if (how == "grandchild") apart([&] { tine::fork([&] { run(5); }).join(); });
  if (how == "closed") wave.flush(), wave.dump(5), apart([&] { wave.close(), run(6), wave.flush(), wave.close(); });
  if (how == "closed below") apart([&] { tine::fork([&] { wave.close(); }).join(), wave.flush(), run(5); });
  if (how == "closed later") apart([&] { tine::fork([] {}).join(), wave.close(); });
  if (how == "own") apart([&] { wave.close(), wave.open("own.fst"), run(5), wave.close(); });
  run(10), wave.close();
}""",
}

# Verilator 5.052 has this class over a library with other names than that of 5.006.
OTHER_LIBRARY = r"""
#include <tine/tine.h>
#include <fstream>
struct VerilatedFst {
  void open(const char* name), close(), flush(), emitTimeChange(uint64_t time);
  std::string times;
  std::ofstream* file = nullptr;
};
void VerilatedFst::open(const char* name) { file = new std::ofstream(name); }
void VerilatedFst::emitTimeChange(uint64_t time) { times += std::to_string(time); }
void VerilatedFst::flush() { if (!times.empty()) *file << times, times.clear(); }
void VerilatedFst::close() { if (file) *file << times, delete file; file = nullptr; }
int main(int, char** argv) {
  VerilatedFst wave;
  wave.open("wave"), wave.emitTimeChange(0);
  tine::fork([&] {
    if (*argv[1] == 'c') wave.close(), wave.flush();
    if (wave.file) wave.emitTimeChange(1);
  }, {.keep = tine::only()}).join();
  wave.emitTimeChange(2), wave.close();
}"""


@pytest.fixture
def run(tine, compile_program):
    return lambda how: tine.run("--no-backtrace", compile_program(SOURCE, "-lz"), "--", how)


@pytest.mark.parametrize("how,text", [("only", b"012."), ("finished", b"012."), ("append", b".012"),
                                      ("whole", b"01."), ("first", b"12."), ("idle", b"0."), ("closed", b"0."), ("stopped", b"0."),
                                      ("unfinished", b"012."), ("header", b"0."), ("beside", b"01."), ("below", b"01."),
                                      ("repeated", b"held1."), ("inside", b"00.")])
def test_a_gzip_file_has_every_record(run, how, text):
    outcome = run(how)
    assert outcome.code == 0 and gzip.decompress(outcome.files["log.gz"]) == text, outcome


@pytest.mark.parametrize("how", ["damaged", "damaged below"])
def test_what_would_spoil_a_file_fails_by_name(run, how):
    outcome = run(how)
    assert outcome.code == 1 and "gzFile or a waveform on /out/log.gz" in outcome.stderr, outcome


@pytest.mark.parametrize("how", ["file_size", "stat"])
@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="W196: each is told the size at the fork")
def test_children_that_ask_a_size_by_path_are_told_no_false_offset(run, how):
    outcome = run(how)
    promise((outcome.code, outcome.files.get("text")) != (0, b"000"), outcome)
    assert outcome.code == 1 or outcome.files["text"] == b"012", outcome


def test_a_grandchild_that_fails_after_the_root_has_written_leaves_a_whole_file(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(r"""#include <tine/tine.h>
    #include <zlib.h>
    int main() {
      gzFile log = gzopen("log.gz", "w");
      const auto add = [&] { gzputs(log, "A"), gzflush(log, Z_SYNC_FLUSH); };
      gzputs(log, "H");
      tine::fork_each(2, [&](int i) { i == 0 ? add() : void(tine::fork_each(1, [&](int) { add(), abort(); }).join_all()); }).join_all();
      gzputs(log, "Z"), gzclose(log);
    }""", "-lz"))
    assert outcome.code == 0 and gzip.decompress(outcome.files["log.gz"]) == b"HAAZ", outcome


@pytest.mark.parametrize("how", ["wide", "look"])
def test_a_wide_stream_that_was_moved_is_flushed(run, how):
    outcome = run(how)
    assert outcome.code == 0 and outcome.files["text"] == b"012", outcome


def run_traced(tine, how):
    return tine.run("--no-backtrace", verilate_text(TRACED, "--trace-fst", "-CFLAGS", "-std=c++20"), "--", how)


@pytest.mark.parametrize("how", ["fatal", "fatal keeping all", "closed keeping all", "beside", "descriptor",
                                 "closed", "closed later", "own"])
def test_an_fst_has_every_time(tine, tmp_path, how):
    outcome = run_traced(tine, how)
    assert outcome.code == 0, outcome
    (tmp_path / "wave.fst").write_bytes(outcome.files["wave.fst"])
    text = subprocess.check_output(["fst2vcd", tmp_path / "wave.fst"])
    assert len(re.findall(rb"^#\d+\n[^#]", text, re.M)) == 10


@pytest.mark.parametrize("how", ["only", "all", "grandchild", "closed below"])
def test_dumps_to_an_fst_are_never_dropped_in_silence(tine, how):
    outcome = run_traced(tine, how)
    assert outcome.code == 1 and "FST waveform" in outcome.stderr, outcome


def test_an_fst_is_known_whichever_library_writes_it(tine, compile_program):
    dumped, closed = (tine.run("--no-backtrace", compile_program(OTHER_LIBRARY), "--", how) for how in ("dump", "close"))
    assert dumped.code == 1 and "FST waveform" in dumped.stderr, dumped
    assert closed.code == 0 and closed.files["wave"] == b"02", closed
