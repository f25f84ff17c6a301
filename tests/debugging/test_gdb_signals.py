"""In gdb, `tine time`, `peek`, `until` and `reverse-until` agree with the waveform that a plain, traced build writes itself."""

import random

import pytest

from debugging.test_signals import ARGUMENTS, CYCLES, HELD, bench, native, rise, run_list
from harness.debugger import assert_in_order, gdb, interrupt, start_gdb
from harness.processes import cpu_seconds_below, wait_until
from harness.waves import until

# Each is also given in Python.
CONDITIONS = {
    "tb.sum[3:0] == 4'hA && !tb.clk": lambda v: v("tb.sum") & 15 == 10 and not v("tb.clk"),
    "~tb.clk & tb.cpu.odd__name": lambda v: not v("tb.clk") and v("tb.cpu.odd__name"),
    "tb.cpu.lane[1].unit.wide[66:60] > 'd120": lambda v: v("tb.cpu.lane[1].unit.wide") >> 60 & 127 > 120,
    "(tb.cycle * 3 - 1 & 0x1f) == 1 << 2 || tb.cycle <= 0b1_1": lambda v: (v("tb.cycle") * 3 - 1) & 31 == 4 or v("tb.cycle") <= 3,
    "(tb.cpu.regs[5] ^ tb.cpu.grid[6][1]) >> 1 & 7 != 0": lambda v: (v("tb.cpu.regs[5]") ^ v("tb.cpu.grid[6][1]")) >> 1 & 1,
    # It is also true after the first of some times' two evaluations.
    "tb.poked + 1 == tb.cycle >> 4": lambda v: v("tb.poked") + 1 == v("tb.cycle") >> 4,
    "tb.cycle >= 15 && tb.cycle < 17": lambda v: v("tb.cycle") in (15, 16),
}
TRACED = {
    "tb.cpu.next_pc == tb.cpu.pc | tb.cpu.next_pc === 31": lambda v: v("tb.cpu.next_pc") in (v("tb.cpu.pc"), 31),
    "tb.digest[3:0] == tb.cpu.BASE": lambda v: v("tb.digest") & 15 == 8,
    "tb.digest[7:0] < tb.cpu.window[9]": lambda v: v("tb.digest") & 255 < v("tb.cpu.window[9]"),
}


def random_walk(dump, names, conditions, dice):
    """Gives commands, each with what it must print."""
    times = [time for time, _ in dump["tb.clk"]]
    for _ in range(6):
        wanted = dice.choice([dice.randrange(times[-1] + 20), dice.randrange(300)])
        now = max(time for time in times if time <= wanted)
        yield f"tine time {wanted}", f"at time {now}\n"
        for text, holds in dice.sample(sorted(conditions.items()), 4):
            matches = [time for time in times if holds(lambda name: until(dump[name], time)[-1][1])]
            verb = dice.choice(["until", "reverse-until"])
            ahead = [time for time in matches if time > now] if verb == "until" else [time for time in matches[::-1] if time < now]
            now = ahead[0] if ahead else now
            yield f"tine {verb} {text}", f"at time {now}\n" if ahead else ""
            yield "tine time", f"time {now}, after"
            name = dice.choice(names)
            yield f'print/d $signal("{name}")', f"= {until(dump[name], now)[-1][1]}\n"
            yield dice.choice(["echo", "reverse-stepi", "stepi"]), ""


@pytest.mark.parametrize(("kind", "time", "top"), [("plain", "context", {"branch_at": 152}), ("traced", "callback", {})])
def test_times_signals_and_conditions_are_as_in_a_native_dump(tine, kind, time, top):
    run = run_list(tine, {"t": ["+seed=7"]}, kind, args=[f"+time={time}", CYCLES], **top)
    names = ["tb.digest", "tb.cpu.window[9]", "tb.cpu.BASE", "tb.cycle"] if kind == "traced" else HELD[:3] + HELD[5:-1]
    conditions = CONDITIONS | (TRACED if kind == "traced" else {})
    walk = list(random_walk(native(CYCLES, "+seed=7"), names, conditions, random.Random(kind)))
    text = gdb(tine, run, "t", *(each for command, _ in walk for each in (command, "echo <next>")))
    for (command, wanted), printed in zip(walk, text.split("<next>")[:-1], strict=True):
        assert wanted in printed, (command, text)


def test_looking_at_signals_changes_nothing_even_within_an_evaluation(tine):
    """Any difference in the root's memory or ticks would show in its fork's snapshot, and end the replay."""
    run = tine.run(bench("traced"), "--", "+time=callback", "+cycles=100", "+seed=7", "+forks=1").result["run"]
    looks = ["tine peek tb.digest", "tine time"]
    stops = ["tine time 500", *looks, "break sc_time_stamp", "tine watch tb.cycle", *looks]
    text = gdb(tine, run, "0", "tine time", *stops, "delete 1", "continue", *looks, "tine watch tb.digest",
               "delete", "reverse-stepi", *looks, "continue")
    assert_in_order(text, "nothing yet", "time 500, after", "time 500, after", "New value = 51", "time 505, within", "exited normally")
    assert "changed" not in text and "only tracing works tb.digest out" in text, text


def test_they_lead_from_a_failure_and_back_to_it_and_watchpoints_follow(tine):
    run = run_list(tine, {"t": [*ARGUMENTS, "+fail=77"]})
    there = ["tine peek tb.cycle tb.phase", "watch cycles_driven", "tine reverse-until tb.cycle == 30", "continue"]
    back = ["set var cycles_driven = 5", "tine until tb.cycle == 77 && !tb.clk", "tine until tb.clk", "tine time 9", "tine time end"]
    text = gdb(tine, run, "t", *there, *back, "print cycles_driven", "reverse-continue", flags=["--end"])
    assert_in_order(text, "tb.cycle = 0x0000004d", 'tb.phase = "test"', "at time 300\n", "Old value = 30\nNew value = 31")
    assert_in_order(text, "time 770; all that gdb had changed", "ends, at time 775", "time 5\n", "ends, at", "= 77\n", "New value = 76")


REFUSALS = {
    "time soon": "soon is not a time",
    "peek": "give a signal's name",
    "peek tb.cycel": "the nearest are tb.cycle",
    "until": "needs a signal or a number at its end",
    "until 1": "names no signal",
    "until (tb.clk": "needs `)`",
    "until tb.cycle = 3": "needs an operator at `= 3`",
    "until tb.cycle == 2'd4": "2'd4 is not a number",
    "until tb.cpu.regs": "is a memory",
    "until tb.level > 1": "only bits",
    "until tb.cpu.lane[0].unit.wide": "has 100 bits",
    "until " + "(" * 200: "nested more than 100 deep",
    "until tb.clk" + "+1" * 600: "more than 1024",
    "until tb.cycle == 3": "true at no later time; the task stays",
    "reverse-until tb.cycle == 99": "true at no earlier time; the task stays",
}


def test_a_mistake_is_named_and_the_task_stays(tine):
    run = run_list(tine, {"t": ARGUMENTS})
    text = gdb(tine, run, "t", *(f"tine {command}" for command in REFUSALS), "tine time", flags=["--time", 400])
    assert_in_order(text, "time 400, after", *REFUSALS.values())


def test_a_long_test_is_searched_from_its_checkpoints_and_that_can_be_interrupted(tine):
    last = 6_000_000
    run = run_list(tine, {"t": ["+time=context", "+cycles=99000000", "+seed=7", f"+fail={last}"]})
    searches = ["tine reverse-until tb.seed == 0", "tine until tb.cycle > 5_000_000", "tine reverse-until tb.cycle[20:0] == 1 && tb.clk"]
    slow = "tine until tb.seed == 1" + " && tb.sum" * 500
    debugging = start_gdb(tine, run, "t", *searches, "echo searching\\n", slow, "tine time", flags=["--end"])
    wait_until(lambda: "searching" in debugging.text_so_far(), "the first searches are over", timeout_s=300)
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.5, "the search is under way")
    interrupt(debugging)
    outcome = debugging.wait()
    times = [rise(20) - 5, rise(5_000_000), rise(2 << 21)]
    assert_in_order(outcome.stdout + outcome.stderr, *(f"at time {time}\n" for time in times), f"time {times[-1]}, after", "interrupted;")
