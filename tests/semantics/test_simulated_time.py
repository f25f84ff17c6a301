"""`max_time` stops a test after its last evaluation at or before that time, however an unchanged bench keeps time."""

import os
from pathlib import Path

import pytest

from harness.listed import by_name, write_list
from harness.verilated import BENCHES, counting_bench, driven_bench, timed_bench

OWN_SIMULATOR = """
#include <tine/tine.h>
#include <cstdio>
int main() {
  for (unsigned time = 0;; time += 10) tine::set_time(time), std::printf("%u\\n", time);
}
"""


def run(tine, program, tests):
    outcome = tine.run("--slots", 2, "--tests", tests, program)
    return {name: test["reason"] or "" for name, test in by_name(tine, outcome.result["run"]).items()}, outcome.files


def test_each_way_in_which_a_main_keeps_time_is_seen(tine, tmp_path):
    tests = {kind: {"args": [f"+time={kind}"], "max_time": 39} for kind in ["increment", "setter", "callback"]}
    tests |= {clock: {"clock": clock, "max_time": 20} for clock in ["tb.clk", "clk", "TOP.tb.clk"]}
    ending = {f"{name}-ends": {**keys, "args": [*keys.get("args", []), "+cycles=20"]} for name, keys in tests.items()}
    reasons, files = run(tine, driven_bench(), write_list(tmp_path, tests | ending))
    for name, keys in tests.items():
        assert reasons[name].startswith(f"passed max_time ({keys['max_time']})"), reasons
        assert files[f"{name}/stdout.log"].endswith(b"edge 20\n")
        assert reasons[f"{name}-ends"] == "", reasons


def test_a_bench_with_delays_is_stopped_and_keeps_its_log(tine, tmp_path):
    (tmp_path / "word").write_text("aa\n")
    tests = {"hangs": {"args": ["+hang"], "max_time": 1005}, "ends": {"max_time": 200}, "late": {"max_time": 199}}
    reasons, files = run(tine, timed_bench(), write_list(tmp_path, tests, files={"early.hex": "word", "late.hex": "word"}))
    assert [reasons[name].split(":")[0] for name in tests] == ["passed max_time (1005)", "", "passed max_time (199)"]
    assert files["hangs/sim.log"].endswith(b"edge at 1005\n")
    assert b"\n#1005\n" in files["hangs/dump.vcd"]


def test_a_limit_that_can_never_be_reached_is_an_error(tine, tmp_path, compile_program):
    tests = {"hangs": {}, "ends": {"args": ["+cycles=20"]}, "still": {"clock": "tb.idle"}, "misspelt": {"clock": "tb.clock"}}
    reasons, _ = run(tine, driven_bench(), write_list(tmp_path, tests, max_time=1000))
    assert "never advanced the simulator's time; name its clock" in reasons["hangs"], reasons
    assert "never advanced the simulator's time; name its clock" in reasons["ends"], reasons
    assert "the clock idle never rose" in reasons["still"], reasons
    assert reasons["misspelt"].startswith('clock = "tb.clock" is no port') and "clk, idle" in reasons["misspelt"], reasons

    reasons, _ = run(tine, compile_program("int main() { for (;;); }"), write_list(tmp_path, {"plain": {}}, max_time=5))
    assert reasons["plain"].startswith("max_time can never be reached") and "tine::set_time" in reasons["plain"], reasons


def test_another_simulator_gives_its_time_with_set_time(tine, tmp_path, compile_program):
    for top in [{}, {"branch_at": 10}]:
        tests = write_list(tmp_path, {"short": {"max_time": 29}, "long": {"max_time": 30}}, **top)
        _, files = run(tine, compile_program(OWN_SIMULATOR), tests)
        assert (files["short/stdout.log"], files["long/stdout.log"]) == (b"0\n10\n20\n", b"0\n10\n20\n30\n")


@pytest.mark.parametrize("top", [{}, {"branch_at": 5}, {"branch_at": "call"}], ids=str)
def test_systemcs_time_is_seen(top, tine, tmp_path, compile_program):
    library = Path(os.environ.get("SYSTEMC_LIBDIR", "/")) / "libsystemc.a"
    if not library.exists():
        pytest.skip("SYSTEMC_LIBDIR has no libsystemc.a: see docs/building.md")
    program = compile_program(BENCHES / "threads.cc", f"-I{os.environ['SYSTEMC_INCLUDE']}", str(library))
    reasons, files = run(tine, program, write_list(tmp_path, {"ends": ["2"], "hangs": ["-1"]}, max_time=30, **top))
    assert reasons["ends"] == "" and reasons["hangs"].startswith("passed max_time (30)"), reasons
    assert files["ends/stdout.log"].endswith(b"booted\nat 10 ps\nat 20 ps\n")
    assert files["hangs/stdout.log"].endswith(b"booted\nat 10 ps\nat 20 ps\nat 30 ps\n")


def test_a_time_stamp_that_cannot_answer_yet_crashes_no_test(tine, tmp_path):
    tests = write_list(tmp_path, {"unwatched": [], "ample": {"max_time": 99}, "short": {"max_time": 9}})
    listed = by_name(tine, tine.run("--tests", tests, counting_bench()).result["run"])
    assert listed["unwatched"]["verdict"] == listed["ample"]["verdict"] == "passed", listed
    assert listed["short"]["reason"].startswith("passed max_time (9)"), listed
