"""NQA2: a timeout ends a loop that has no ticks, keeps all that came before it, and replays."""

import subprocess

import pytest

from harness.command import Tine
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import by_name, verdicts, write_list

SOURCE = r"""
#include <tine/tine.h>
#include <chrono>
#include <cstdio>
#include <string>
extern "C" void Spin();
volatile long last, turns = 1L << 50;
int main(int, char** argv) {
  const std::string how = argv[1];
  const auto hang = [&] {
    std::fputs("unflushed", std::fopen("log", "w"));
    std::printf("last words");
    if (how == "counted") for (long i = 0, count = turns; i < count; ++i) last = i;
    if (how != "sound") Spin();
  };
  for (last = 0; how == "late" && last < 3'000'000; last = last + 1) {
    if (last % 1'000'000 == 0) std::chrono::steady_clock::now();
  }
  if (how == "parent") tine::fork([] { std::printf("child's "); }).join();
  if (how != "child") return hang(), 0;
  std::printf(" %s", tine::fork_each(1, [&](size_t) { hang(); }).join_all().at(0).what());
}"""


@pytest.fixture
def build_with(compile_program, tmp_path):
    def build(body="pause; jmp Spin"):
        (tmp_path / "spin.s").write_text(f".globl Spin; .type Spin, @function; Spin: {body}; .size Spin, . - Spin\n")
        subprocess.run(["as", "--noexecstack", "spin.s", "-o", f"{body[:3]}.o"], cwd=tmp_path, check=True)
        return compile_program(SOURCE, tmp_path / f"{body[:3]}.o")
    return build


def check_timed_out(tine, outcome, name):
    assert outcome.code == 1, outcome
    assert by_name(tine, outcome.result["run"])[name]["verdict"] == "timeout"
    assert outcome.files[f"{name}/stdout.log"] == b"child's " * (name == "parent") + b"last words"
    assert outcome.files[f"{name}/log"] == b"unflushed"
    tine.check("replay", outcome.result["run"])


@pytest.mark.parametrize("how", ["counted", "prebuilt", "late", "parent"])
def test_an_endless_loop_times_out_alike_in_a_replay_and_a_rerun(tine, build_with, tmp_path, how):
    job = ("--timeout", 50, "--slots", 1, "--tests", write_list(tmp_path, {how: [how], "sound": ["sound"]}, timeout=0.5), build_with())
    outcome = tine.run(*job)
    check_timed_out(tine, outcome, how)
    assert verdicts(tine, outcome.result["run"])["sound"] == "passed"
    assert tine.run("--input-log", outcome.result["run"], *job).answer == outcome.answer


def test_a_child_that_hangs_at_once_fails_by_its_timeout(tine, build_with, tmp_path):
    outcome = tine.run("--timeout", 50, "--tests", write_list(tmp_path, {"t": ["child"]}, timeout=0.5), build_with())
    assert outcome.code == 0 and outcome.files["t/stdout.log"].startswith(b"last words timeout: 0.5 s of processor time, in Spin"), outcome
    tine.check("replay", outcome.result["run"])


def test_it_does_so_on_a_cluster(start_cluster, build_with, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    listed = write_list(tmp_path, {"late": ["late"], "parent": ["parent"]}, timeout=0.5)
    outcome = cluster.run("--timeout", 100, "--tests", listed, build_with())
    for name in ("late", "parent"):
        check_timed_out(cluster, outcome, name)


def test_no_attempt_goes_on_from_a_checkpoint_within_the_loop(build_with, tmp_path):
    hops = Hops(tmp_path / "hops")
    with Tine(tmp_path / "tine", HOPPING_TINE) as hopping:
        hopping.env |= hops.env
        listed = write_list(tmp_path, {"late": ["late"]}, timeout=0.5)
        check_timed_out(hopping, hopping.run("--timeout", 100, "--tests", listed, build_with()), "late")


def test_the_debugger_ends_in_the_loop(tine, build_with, tmp_path):
    outcome = tine.run("--timeout", 50, "--tests", write_list(tmp_path, {"late": ["late"]}, timeout=0.5), build_with())
    assert outcome.code == 1, outcome
    assert "in Spin" in tine.check("debug", outcome.result["run"], "--task", "late", "--end", "--", "-batch", "-ex", "bt")


def test_another_program_is_not_stopped_at_the_logged_instruction(tine, build_with, tmp_path):
    job = ("--timeout", 50, "--tests", write_list(tmp_path, {"late": ["late"]}, timeout=0.5))
    hung = tine.run(*job, build_with())
    mended = tine.run("--input-log", hung.result["run"], *job, build_with("ret"))
    assert "in Spin" in hung.stderr and "at tick" in mended.stderr, mended
