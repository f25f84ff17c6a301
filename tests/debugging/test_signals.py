"""`peek`, `wave`, `blame` and `diff` at a simulated time equal the waveform that a plain, traced build writes itself."""

import functools
import json
import random
import struct
import subprocess
from pathlib import Path

import pytest

from harness.build import shared_folder
from harness.listed import write_list
from harness.verilated import BENCHES, verilate
from harness.waves import between, read_wave, until
from releases.frozen import FOLDER

SOURCES = ["signals.sv", "signals.cpp"]
TRACED = ["--cc", "--trace", "-DCHANGED"]
CYCLES = "+cycles=300"
ARGUMENTS = ["+time=context", CYCLES, "+seed=7"]
HELD = """tb.clk tb.poked tb.cycle tb.sum tb.level tb.entry.count tb.bus.data shapes.total tb.cpu.regs[5] tb.cpu.regs[31] tb.cpu.grid[6][1]
    tb.cpu.row[3] tb.cpu.odd__name tb.cpu.lanes tb.cpu.lane[1].unit.wide""".split()


def bench(kind="plain"):
    return verilate(SOURCES, *(TRACED if kind == "traced" else ["--cc"]))


@functools.cache
def native(*arguments):
    program = verilate(SOURCES, *TRACED, compiler="clang++-19")
    with shared_folder(program, arguments) as folder:
        subprocess.run([program, *arguments], cwd=folder, check=True)
        return read_wave(Path(folder) / "native.vcd")


def run_list(tine, tests, kind="plain", **top):
    outcome = tine.run("--slots", 2, "--tests", write_list(tine.new_folder(), tests, **top), bench(kind))
    assert outcome.result, outcome
    return outcome.result["run"]


def peek(tine, run, task, time, name, *flags):
    when = ["--end"] if time is None else ["--time", time]
    raw = tine.check("peek", run, "--task", task, *when, name, "--raw", *flags).encode(errors="surrogateescape")
    return struct.unpack("d", raw)[0] if name == "tb.level" else int.from_bytes(raw, "little")


def blame(tine, run, task, time, name):
    return json.loads(tine.check("blame", run, "--task", task, *(["--end"] if time is None else ["--time", time]), name, "--json"))


def wave(tine, run, task, *flags, name="wave.vcd"):
    path = tine.new_folder() / name
    tine.check("wave", run, "--task", task, *flags, "-o", path)
    return read_wave(path)


def refusal(tine, *arguments):
    outcome = tine(*arguments)
    assert outcome.code not in (0, 1) and outcome.stdout == "", outcome
    return outcome.stderr


def line_of(text, file="signals.sv"):
    return next(f"{file}:{number}" for number, line in enumerate((BENCHES / file).read_text().splitlines(), 1) if text in line)


def check_against(tine, run, task, dump, names, dice):
    """At random times, and at those around the longest steps of time."""
    last_time = dump["tb.clk"][-1][0]
    for name in names:
        time = dice.choice([dice.randrange(last_time + 20), dice.randrange(last_time), dice.choice([0, 100, 995, 1500, 2000])])
        changes = until(dump[name], time)
        assert peek(tine, run, task, time, name) == changes[-1][1], (name, time)
        blamed = blame(tine, run, task, time, name)
        old, new = (text and (float(text) if name == "tb.level" else int(text, 0)) for text in (blamed["old"], blamed["new"]))
        assert (blamed["time"], new, old) == (*changes[-1], changes[-2][1] if len(changes) > 1 else None), (name, time, blamed)
    for file, first in [("wave.vcd", dice.randrange(100)), ("wave.fst", 1500)]:
        last = dice.randrange(first, last_time)
        written = wave(tine, run, task, "--from", first, "--to", last, name=file)
        assert set(names) <= set(written)
        for name in written.keys() & dump.keys():
            assert written[name] == between(dump[name], first, last), (name, first, last)


@pytest.mark.parametrize("time", ["context", "callback"])
def test_what_the_model_holds_is_as_in_a_native_dump(tine, time):
    run = run_list(tine, {f"t{seed}": [f"+time={time}", CYCLES, f"+seed={seed}"] for seed in (7, 8)})
    for seed in (7, 8):
        check_against(tine, run, f"t{seed}", native(CYCLES, f"+seed={seed}"), HELD[seed % 2::2], random.Random(time + str(seed)))


def test_a_model_built_for_tracing_shows_every_signal_though_the_bench_never_traces(tine):
    run = run_list(tine, {"t": ARGUMENTS}, "traced")
    dump = native(CYCLES, "+seed=7")
    names = sorted(name for name in dump if "." in name and not name.startswith("$rootio"))
    dice = random.Random(1)
    check_against(tine, run, "t", dump, ["tb.cpu.next_pc", "tb.cpu.window[9]", "tb.cpu.lane[0].unit.clk", *dice.sample(names, 8)], dice)
    assert sorted(wave(tine, run, "t")) == names
    assert line_of("wire [4:0] next_pc") in blame(tine, run, "t", 500, "tb.cpu.next_pc")["source"]


def test_a_bench_that_writes_a_waveform_of_its_own_shows_the_same_signals(tine):
    """Its dumps clear the flags by which the model's functions for changes decide what to look at."""
    run = run_list(tine, {"t": [*ARGUMENTS, "+dump=3"]}, "traced")
    check_against(tine, run, "t", native(CYCLES, "+seed=7"), ["tb.cpu.next_pc", "tb.cpu.window[9]", "tb.digest"], random.Random(3))


def test_a_branched_test_has_its_boot_as_its_past(tine):
    run = run_list(tine, {"a": ["+seed=7"], "b": ["+seed=8"]}, args=["+time=context", CYCLES], branch_at=152)
    dump = native(CYCLES, "+seed=8")
    check_against(tine, run, "b", dump, HELD[:6], random.Random(2))
    assert [peek(tine, run, "b", time, "tb.cycle") for time in (20, 150, 154, 155)] == [2, 15, 15, 16]
    in_boot = next(name for name in dump if "regs" in name and 0 < until(dump[name], 200)[-1][0] < 150)
    assert blame(tine, run, "b", 200, in_boot)["time"] == until(dump[in_boot], 200)[-1][0]
    assert "stored by" in blame(tine, run, "b", 155, "tb.cycle")["source"]


def test_with_a_clock_time_is_its_rising_edges(tine):
    run = run_list(tine, {"t": [CYCLES, "+seed=7"]}, clock="tb.clk")
    sums = [until(native(CYCLES, "+seed=7")["tb.sum"], 10 * edge)[-1][1] for edge in range(60)]
    assert [peek(tine, run, "t", edge, "tb.sum") for edge in (0, 1, 59)] == [sums[0], sums[1], sums[59]]
    assert wave(tine, run, "t", "--from", 50, "--to", 59)["tb.sum"] == list(enumerate(sums))[50:]
    assert blame(tine, run, "t", None, "tb.cycle")["time"] == 300


def test_a_root_and_its_forked_child_are_not_changed_by_being_watched(tine):
    """Any difference in the root's memory or ticks would show in its fork's snapshot, and end the replay."""
    run = tine.run(bench("traced"), "--", "+time=callback", "+cycles=100", "+seed=7", "+forks=1").result["run"]
    dump = native(CYCLES, "+seed=7")
    assert wave(tine, run, "0.0", "--from", 0)["tb.cpu.next_pc"] == until(dump["tb.cpu.next_pc"], 2995)
    assert between(wave(tine, run, "0", "--from", 0)["tb.sum"], 4000, 5000) == between(dump["tb.sum"], 4000, 5000)
    assert [peek(tine, run, task, None, "tb.cycle") for task in ("0.0", "0")] == [200, 300]
    assert [peek(tine, run, task, 2500, "cycles_driven") for task in ("0.0", "0")] == [150, 99]


def test_the_end_is_where_a_test_failed_or_else_after_its_last_evaluation(tine):
    tests = {"fatal": ["+fail=77"], "status": ["+status=1"], "passes": [], "stopped": {"max_time": 402}}
    run = run_list(tine, tests, args=ARGUMENTS)
    assert [peek(tine, run, name, None, "tb.cycle") for name in tests] == [77, 300, 300, 40]
    assert [peek(tine, run, name, None, "cycles_driven") for name in tests] == [77, 300, 299, 40]
    assert peek(tine, run, "fatal", 99999, "tb.clk") == 1
    assert [wave(tine, run, name)["tb.clk"][-1][0] for name in tests] == [775, 4995, 4995, 400]
    assert line_of("top->clk =", "signals.cpp") in blame(tine, run, "stopped", None, "tb.clk")["source"]


def test_a_wave_is_of_the_last_stretch_and_of_the_scope(tine):
    run = run_list(tine, {"t": ["+cycles=12000"]}, clock="tb.clk")
    written = wave(tine, run, "t", "--scope", "tb.cpu.lane[1]", name="wave.fst")
    assert all(name.startswith("tb.cpu.lane[1].") for name in written)
    times = [time for time, _ in written["tb.cpu.lane[1].unit.wide"]]
    assert 4000 < times[0] < 5000 and times[-1] == 12000
    memory = wave(tine, run, "t", "--scope", "tb.cpu.big", "--from", 100, "--to", 101)
    assert len(memory) == 70000 and memory["tb.cpu.big[3]"][0] == (100, peek(tine, run, "t", 100, "tb.cpu.big[3]"))


def test_blame_names_the_line_of_rtl_or_of_the_bench(tine):
    run = run_list(tine, {"t": ARGUMENTS})
    lines = {"tb.cpu.regs[5]": "regs[pc] <=", "tb.cpu.lanes[2]": "{odd__name, lanes} <=", "tb.cpu.lane[0].unit.wide": "wide <="}
    for name, text in lines.items():
        assert blame(tine, run, "t", None, name)["source"].startswith(f"assigned at {line_of(text)}; stored by Vtb_")
    assert blame(tine, run, "t", 700, "tb.poked")["source"].endswith(line_of("top->poked =", "signals.cpp"))
    counter = blame(tine, run, "t", 700, "cycles_driven")
    assert (counter["time"], counter["old"], counter["new"]) == (700, "69", "70") and "signals.cpp:" in counter["source"]


def test_names_take_indices_as_the_rtl_declares_them(tine):
    run = run_list(tine, {"t": ARGUMENTS})
    value = {name: until(changes, 800)[-1][1] for name, changes in native(CYCLES, "+seed=7").items()}
    expected = {
        "TOP.tb.cpu.lanes[2]": value["tb.cpu.lanes"] >> 8 & 255,
        "tb.cpu.lanes[4][7:4]": value["tb.cpu.lanes"] >> 28,
        "tb.bus.data[11:8]": value["tb.bus.data"] >> 4,
        "tb.cpu.lane[0].unit.wide[99:30]": value["tb.cpu.lane[0].unit.wide"] >> 30,
        "tb.cpu.window[9]": value["tb.cpu.window[9]"],
        "tb.cpu.window[#1]": value["tb.cpu.window[9]"],
        "tb.cpu.row": sum(value[f"tb.cpu.row[{2 + i}]"] << 8 * i for i in range(3)),
        "shapes::total": 80,
        "cycle": 80,
    }
    assert {name: peek(tine, run, "t", 800, name) for name in expected} == expected
    shown = [tine.check("peek", run, "--task", "t", "--time", 800, name) for name in ("tb.cycle", "tb.phase", "tb.level")]
    assert shown == ["0x00000050\n", '"test"\n', "20\n"]


def test_what_cannot_be_known_is_refused_with_what_to_do(tine, tmp_path):
    run = run_list(tine, {"t": ARGUMENTS, "timeless": [CYCLES], "unsteady": [CYCLES, "+time=calls"], "twins": [*ARGUMENTS, "+twin=1"]})
    reasons = {
        "tb.cpu.reggs[5]": "the nearest are tb.cpu.regs,",
        "tb.regs[5]": "the nearest are tb.cpu.regs,",
        "tb.cpu.lane[0].unit.clk": "may have optimised it away: verilate with --trace",  # Its class has such a member.
        "wide": "give its full name, such as tb.cpu.lane[0].unit.wide, tb.cpu.lane[1].unit.wide\n",
        "tb.cpu.regs[0]": "from 1 to 31",
        "tb.cpu.window[7]": "from 8 to 11",
        "tb.bus.data[3]": "within its [11:4]",
        "tb.cpu": "name one of its parts",
    }
    for name, reason in reasons.items():
        assert reason in refusal(tine, "peek", run, "--task", "t", "--end", name)
    assert "no whole number" in refusal(tine, "peek", run, "--task", "t", "--time", "5ns", "tb.clk")
    assert ".vcd or .fst" in refusal(tine, "wave", run, "--task", "t", "-o", tmp_path / "wave.txt")
    assert "ended earlier, at time 4995" in refusal(tine, "wave", run, "--task", "t", "--from", 9000, "-o", tmp_path / "wave.vcd")
    assert not (tmp_path / "wave.vcd").exists()
    assert "by turns" in refusal(tine, "peek", run, "--task", "twins", "--time", 50, "tb.cycle")
    assert "by turns" in refusal(tine, "wave", run, "--task", "twins", "-o", tmp_path / "wave.vcd")
    assert "would change the task" in refusal(tine, "peek", run, "--task", "unsteady", "--end", "tb.cycle")
    assert "give --evaluations" in refusal(tine, "peek", run, "--task", "timeless", "--time", 4, "tb.cycle")
    assert [peek(tine, run, "timeless", count, "tb.cycle", "--evaluations") for count in (2, 3)] == [0, 1]


def test_a_program_without_its_names_says_what_is_missing(tine, tmp_path):
    for flag, reason in [("--strip-debug", "stripped with its debug information"), ("--strip-all", "link it without -s")]:
        subprocess.run(["llvm-strip-19", flag, bench(), "-o", tmp_path / "stripped"], check=True)
        run = tine.run(tmp_path / "stripped", "--", *ARGUMENTS).result["run"]
        assert reason in refusal(tine, "peek", run, "--task", "0", "--end", "tb.cycle")


def check_same_but_for_what_was_added(tine, good, bad):
    outcome = tine("diff", good, bad, "--task", "same", "--json")
    found = json.loads(outcome.stdout)
    assert (outcome.code, found["time"], found["signals"]) == (2, None, []), outcome
    assert "tb.added" in found["uncompared"] and not {*HELD, "tb.cpu.big", "tb.phase"} & set(found["uncompared"]), outcome


def test_diff_finds_the_first_time_and_signals_even_of_changed_rtl(tine):
    good = run_list(tine, {"bug": [], "same": [], "short": []}, args=ARGUMENTS)
    bad = run_list(tine, {"bug": ["+bug=250"], "same": [], "short": {"max_time": 402}}, "traced", args=ARGUMENTS)
    before, after = native(CYCLES, "+seed=7"), native(CYCLES, "+seed=7", "+bug=250")
    time = min(set(before["tb.sum"]) ^ set(after["tb.sum"]))[0]
    for name, code, expected in [("bug", 1, (time, ["tb.sum"])), ("short", 1, (400, []))]:
        outcome = tine("diff", good, bad, "--task", name, "--json")
        assert outcome.code == code and json.loads(outcome.stdout) == dict(zip(("time", "signals"), expected)), outcome
    check_same_but_for_what_was_added(tine, good, bad)
    for start, said in [(time - 1, f"part at time {time},"), (time + 20, f"already differ at time {time + 20},")]:
        outcome = tine("diff", good, bad, "--task", "bug", "--from", start)
        assert outcome.code == 1 and said in outcome.stdout, outcome


def rise(cycle):
    return 10 * cycle + 5 + 1000 * (cycle // 100)


@pytest.mark.parametrize("kind", ["plain", "traced"])
def test_diff_of_passing_tests_finds_a_difference_that_leaves_no_trace(tine, kind):
    # The first two are on either side of the first cut between windows.
    glitches = {"before": 99, "after": 102, "late": 1_500_000}
    arguments = ["+time=context", "+cycles=1600000", "+seed=7"]
    good = run_list(tine, {name: [] for name in [*glitches, "same"]}, args=arguments)
    bad = run_list(tine, {name: [f"+glitch={cycle}"] for name, cycle in glitches.items()} | {"same": []}, kind, args=arguments)
    for name, cycle in glitches.items():
        outcome = tine("diff", good, bad, "--task", name, "--json")
        found = json.loads(outcome.stdout)
        assert found.pop("left_out", []) == (["tb.cpu.big"] if name == "late" else []), outcome
        assert outcome.code == 1 and found == {"time": rise(cycle), "signals": ["tb.poked"]}, outcome
    if kind == "traced":
        check_same_but_for_what_was_added(tine, good, bad)
    else:
        assert json.loads(tine.check("diff", good, bad, "--task", "same", "--json")) == {"time": None, "signals": []}


@pytest.mark.parametrize("time", ["context", "callback"])
def test_a_long_test_gives_the_same_answers_from_its_checkpoints(tine, time):
    last, bug = 6_000_000, 4_000_000
    arguments = [f"+time={time}", "+cycles=99000000", "+seed=7", f"+fail={last}"]
    run = run_list(tine, {"t": arguments})
    assert peek(tine, run, "t", None, "tb.cycle") == last
    for cycle in random.Random(time).sample(range(last), 3):
        assert [peek(tine, run, "t", rise(cycle) + step, "tb.cycle") for step in (-1, 0)] == [cycle, cycle + 1]
        assert blame(tine, run, "t", rise(cycle) - 1, "tb.cycle[31:18]")["time"] == max(rise((cycle >> 18 << 18) - 1), 0)
    seeded = blame(tine, run, "t", None, "tb.seed")
    assert (seeded["time"], seeded["old"], seeded["new"]) == (rise(20), "0x00000000", "0x00000007")
    counts = wave(tine, run, "t", "--scope", "tb.cycle")["tb.cycle"]
    assert counts[1:] == [(rise(cycle), cycle + 1) for cycle in range(counts[0][1], last)] and len(counts) > 5000
    other = run_list(tine, {"t": [*arguments, f"+bug={bug}"]}, "traced")
    outcome = tine("diff", run, other, "--task", "t", "--scope", "tb.sum", "--json")
    assert outcome.code == 1 and json.loads(outcome.stdout) == {"time": rise(bug), "signals": ["tb.sum"]}, outcome


def test_a_test_that_timed_out_ends_at_the_same_tick_however_much_is_watched(tine):
    run = run_list(tine, {"t": ["+time=callback", "+cycles=99000000000"]}, "traced", timeout=1)
    assert wave(tine, run, "t")["tb.cycle"][-1][1] == peek(tine, run, "t", None, "tb.cycle", "--evaluations") > 0


def refusal_of_the_first_releases_run(tine, tmp_path):
    subprocess.run(["tar", "-I", "zstd --long=30", "-xf", FOLDER / "4659980/data.tar.zst", "-C", tmp_path, "./export"], check=True)
    run = tine.check("import", tmp_path / "export").strip()
    return refusal(tine, "peek", run, "--task", "0", "--end", "tb.clk")


def test_a_program_of_an_earlier_release_is_refused(tine, tmp_path):
    assert "built before Tine 0.4.0" in refusal_of_the_first_releases_run(tine, tmp_path)


@pytest.mark.xfail(strict=True, reason="A52: such a program does not report its evaluations")
def test_no_run_is_refused_for_its_age(tine, tmp_path):
    assert "built before" not in refusal_of_the_first_releases_run(tine, tmp_path)


OWN_SIMULATOR = """
#include <tine/tine.h>
#include <cassert>
#include <vector>
std::vector<long> state(2);
long sum, untouched[1 << 24];
void Simulate(long first, long end) {
  for (long time = first; time < end; time += 10) {
    tine::set_time(time);
    sum += time;
    if (time % 70 == 0) state[1] = time;
  }
}
int main() {
  Simulate(10, 100);
  tine::fork([] { Simulate(100, 200); }).join();
  Simulate(200, 300);
  assert(sum == 0);
}
"""


def test_a_simulator_of_ones_own_is_stopped_by_set_time(tine, compile_program):
    run = tine.run(compile_program(OWN_SIMULATOR)).result["run"]
    for task, time, last in [("0", 35, 30), ("0", 250, 250), ("0", None, 290), ("0.0", 40, 40), ("0.0", 99, 90), ("0.0", None, 190)]:
        assert peek(tine, run, task, time, "sum") == sum(range(10, last + 1, 10)), (task, time)
    blamed = blame(tine, run, "0.0", 180, "state[1]")
    assert (blamed["time"], blamed["old"], blamed["new"]) == (140, "70", "140") and blamed["source"].endswith("program.cc:11"), blamed
    assert blame(tine, run, "0.0", 180, "untouched[9000000]:900000")["source"] == "its first value"
    assert "first evaluation is later, at time 10" in refusal(tine, "peek", run, "--task", "0", "--time", 9, "sum")


def test_a_program_with_no_simulator_has_an_end_but_no_time(tine, compile_program):
    run = tine.run(compile_program("int errors; int main() { return errors = 3; }")).result["run"]
    assert peek(tine, run, "0", None, "errors") == 3
    assert "has no simulated time" in refusal(tine, "peek", run, "--task", "0", "--time", 9, "errors")
    assert "evaluated nothing" in refusal(tine, "blame", run, "--task", "0", "--end", "errors")
