"""Rules 7 and 16: a failure is reported with its simulator's first error, and no test's text spoils the others' report."""

import json
import re
import shlex
import xml.etree.ElementTree as xml

import pytest

# Task 0.1 prints its first argument and then more, and ends as the second says. With a third, the root does instead.
BENCH = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int argc, char** argv) {
  const auto test = [&](std::size_t i) {
    std::puts("UVM_ERROR :    0");
    if (i != 1) return;
    std::printf("%s\n%%Error: top.sv:1: Verilog $stop\n", argv[1]);
    for (int line = 0; line < 5000; ++line) std::puts("UVM_INFO and so it goes on");
    const std::string ending = argv[2];
    if (ending == "exit") std::exit(1);
    if (ending == "abort") std::abort();
    if (ending == "throw") throw std::runtime_error(std::string(400, 'w'));
    if (ending == "crash") *static_cast<volatile int*>(nullptr) = 1;
    for (volatile int stuck = 1; stuck;) continue;
  };
  if (argc > 3) test(1);
  return !tine::fork_each(3, test, {.max_ticks = 10'000'000}).join_all().empty();
}"""

RUNAWAY = r"""
#include <tine/tine.h>
#include <cstdio>
int main() {
  const std::string line = std::string(60'000, '.') + "\n";
  const auto failures = tine::fork_each(3, [&](std::size_t i) {
    std::fputs("unflushed", std::fopen(std::to_string(i).c_str(), "w"));
    for (int count = 0; i == 1; ++count) std::printf("%s%s", count == 9000 ? "%Error: deep in\n" : "", line.c_str());
  }, {.keep = tine::only()}).join_all();
  for (const auto& failure : failures) std::fprintf(stderr, "task %s failed: %s\n", failure.task.c_str(), failure.what());
}"""

WORDY = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  tine::fork([&] {
    std::printf("first\n%s\nlast\n", std::string(std::atoi(argv[1]), static_cast<char>(std::atoi(argv[2]))).c_str());
  }).join();
}"""


@pytest.mark.parametrize(
    "line, ending",
    [
        ("[302] %Fatal: fifo.sv:9: overflow", "exit"),
        ("%Error: fifo.sv:9: overflow", "abort"),
        ("UVM_ERROR sb.sv(9) @ 40: env [SB] overflow", "hang"),
        ("UVM_FATAL @ 40: env [SB] overflow", "crash"),
        ("Error: /tb/fifo: overflow", "throw"),
    ],
)
def test_every_report_has_the_first_error_however_the_task_ended(line, ending, tine, compile_program, tmp_path):
    outcome = tine.run("--no-backtrace", "--junit", tmp_path / "junit", compile_program(BENCH), "--", line, ending)
    (listed,) = json.loads(tine.check("ls", "--json"))
    (failure,) = xml.parse(tmp_path / "junit").iter("failure")
    for report in (outcome.stderr, outcome.result["first_error"]["reason"], listed["first_error"]["reason"], failure.get("message")):
        assert line.removeprefix("[302] ") in report and "$stop" not in report


def test_different_errors_are_different_groups_in_a_root_too(tine, compile_program):
    for line in ("[5] %Fatal: a.sv:9: overflow", "[77] %Fatal: a.sv:9: overflow", "[5] %Fatal: b.sv:14: wrong carry"):
        assert line[-12:] in tine.run("--no-backtrace", compile_program(BENCH), "--", line, "exit", "root").stderr
    first, second, third = (run["first_error"]["signature"] for run in json.loads(tine.check("ls", "--json")))
    assert first == second != third


def test_a_task_that_prints_without_end_fails_alone_and_keeps_its_files(tine, compile_program):
    outcome = tine.run("--slots", 2, "--memory", "2G", compile_program(RUNAWAY))
    assert outcome.code == 0 and "task 0.1 failed: the task printed more than 1 GiB" in outcome.stderr, outcome
    assert outcome.files == dict.fromkeys("012", b"unflushed")
    start, cut, end = re.fullmatch(r"(?s)(.*)\n\[tine: (\d+) bytes [^]]*]\n%Error: deep in\n(.*)", outcome.stdout).groups()
    assert (len(start) >> 20, len(end) >> 20, (len(start) + int(cut) + len(end) >> 20)) in {(16, 1, 1023), (16, 1, 1024)}


@pytest.mark.parametrize("size, byte, is_cut", [(9_000_000, ord("x"), False), (15_000_000, ord("x"), True), (4_000_000, 0xFF, True)])
def test_no_text_in_a_junit_report_is_too_large_for_libxml2(size, byte, is_cut, tine, compile_program, tmp_path):
    tine.run("--junit", tmp_path / "junit", compile_program(WORDY), "--", size, byte, keep_stdout=False)
    text = xml.parse(tmp_path / "junit").findtext(".//system-out")
    assert text.startswith("first\n") and text.endswith("\nlast\n") and 9_000_000 < len(text.encode()) <= 10_000_000
    assert ("to see all: tine logs" in text) == is_cut


def test_the_command_in_a_junit_report_names_the_cluster(start_cluster, tine, compile_program, tmp_path):
    folder = start_cluster(1).dir
    (link := tmp_path / "R&D <farm>").symlink_to(folder)
    outcome = tine.run("--cluster", link, "--junit", tmp_path / "junit", compile_program(BENCH), "--", "", "exit")
    (failure,) = xml.parse(tmp_path / "junit").iter("failure")
    advice = failure.text.splitlines()[-1]
    assert shlex.split(advice)[-2:] == ["--cluster", str(link)] and advice in outcome.stderr
