"""A command's clock and entropy follow only its seed and its own work, and changes date files as on Linux. See docs/kernel.md."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_tool
from harness.kernel import check_hops, end_in, end_of_run, report_of_run, tools_image
from harness.listed import write_list

PROGRAMS = Path(__file__).parent / "programs"
SECOND = 10**9
TICK = 8
ALL_COUNTED = {"max_ticks": 10**12}


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


@pytest.fixture
def texts_of(tine, folder):
    def run(tests, seed=1):
        tests = {name: keys if isinstance(keys, dict) else {"command": keys} for name, keys in tests.items()}
        ran = tine.run("--tests", write_list(folder, tests, image=str(tools_image()), outputs=["none"], timeout=100), "--seed", seed)
        assert ran.code == 0, ran
        return {name.removesuffix("/stdout.log"): text.decode() for name, text in ran.files.items() if name.endswith("/stdout.log")}
    return run


@pytest.fixture
def laps(folder):
    return shutil.copy(compile_tool(PROGRAMS / "laps.cc", "-static"), folder)


def numbers(text):
    return list(map(int, text.split()))


def test_the_clock_and_entropy_follow_the_tests_seed_and_nothing_else(texts_of, folder):
    command = "date +%s%N; head -c 16 /dev/urandom | md5sum; bash -c 'echo $RANDOM'; cat /proc/uptime; : {seed}"
    nights = []
    for night, (name, when) in enumerate((("a", 10**9), ("a", 1_800_000_000), ("b", 10_413_792_000))):
        (folder / "core.v").touch()
        os.utime(folder / "core.v", (when, when))
        texts = texts_of({name: {"command": command, "seeds": [7, 8, 9]}}, seed=night)
        nights.append([texts[test].splitlines() for test in sorted(texts)])
    assert nights[0] == nights[1] == nights[2]
    assert all(len(set(lines)) == 3 for lines in zip(*nights[0])), nights[0]
    assert len({int(lines[0]) // SECOND for lines in nights[0]}) == 3


def test_different_seeds_start_in_different_seconds(texts_of):
    """W3500."""
    texts = texts_of({"t": {"command": "date +%s # {seed}", "seeds": 300}})
    assert len(set(texts.values())) == 300


def test_files_keep_their_order_before_the_clock_and_true_times_stay(texts_of, folder):
    rng = random.Random(1)
    for number, when in enumerate(rng.choices([rng.randrange(4 * 10**18) for _ in range(25)], k=40)):
        (folder / f"f{number}").touch()
        os.utime(folder / f"f{number}", ns=(when, when))
    host = [(folder / f"f{number}").stat().st_mtime_ns for number in range(40)]
    script = "import os, time; print(time.time_ns(), *(os.stat(f'f{number}').st_mtime_ns for number in range(40)))"
    now, *ours = numbers(texts_of({"t": {"command": ["python3", "-c", script]}})["t"])
    assert max(ours) < now < 2**31 * SECOND
    assert [sorted(ours).index(when) for when in ours] == [sorted(host).index(when) for when in host]
    assert all(seen == true for seen, true in zip(ours, host) if true < 1_988_150_400 * SECOND)


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_date_the_files_that_they_do_on_linux(seed, texts_of, folder, tmp_path):
    command = ["/usr/bin/python3", shutil.copy(PROGRAMS / "random_dates.py", folder), str(seed), "400"]
    (tmp_path / "native").mkdir()
    native = subprocess.check_output(command, cwd=tmp_path / "native", text=True)
    assert native.count("modified now") > 50
    assert texts_of({"t": {"command": command}})["t"].splitlines() == native.splitlines()


@pytest.mark.parametrize("size", [4096, 5 << 20])
def test_a_file_that_is_still_mapped_has_been_dated_by_its_msync(size, texts_of):
    script = (f"import mmap, os; file = open('f', 'w+b'); file.truncate({size}); memory = mmap.mmap(file.fileno(), 0); memory.flush()\n"
              "for _ in range(2):\n"
              "  open('a', 'w'); memory[9] += 1; memory.flush(); open('b', 'w'); print(*(os.stat(n).st_mtime_ns for n in 'afb'))")
    dates = numbers(texts_of({"t": {"command": ["python3", "-c", script]}})["t"])
    assert len(dates) == 6 and dates == sorted(set(dates))


def test_work_that_only_computes_is_timed_as_if_every_tick_were_counted(texts_of, laps):
    rng, tests = random.Random(2), {}
    for clock in "calendar", "monotonic", "thread", "getrusage", "rdtsc":
        command = [laps, clock, *(str(int(10 ** rng.uniform(1, 7.5))) for _ in range(100))]
        tests |= {clock: {"command": command}, f"{clock}_counted": {"command": command, **ALL_COUNTED}}
    texts = texts_of(tests)
    for clock in list(tests)[::2]:
        assert numbers(texts[clock]) == pytest.approx(numbers(texts[f"{clock}_counted"]), abs=1000), clock


def test_laps_that_make_calls_are_timed_near_enough_and_the_same_after_checkpoints(texts_of, folder, laps):
    rng, turns = random.Random(3), {}
    for usual in 10**3, 10**5, 10**6, 10**7:
        turns[f"even{usual}"] = [usual] * min(4000, 10**9 // usual)
        turns[f"uneven{usual}"] = [int(usual * rng.expovariate(1)) + 1 for _ in turns[f"even{usual}"]]
    turns["slower"] = [10**4] * 2000 + [10**6] * 2000
    turns["quicker"] = [10**7] * 30 + [10**5] * 4000
    texts = texts_of({name: {"command": [laps, "calendar", *(f"{count}w" for count in counts)]} for name, counts in turns.items()})
    for name, counts in turns.items():
        assert min(numbers(texts[name])) > 0 and 0.4 < sum(numbers(texts[name])) / (TICK * sum(counts)) < 2.5, name
    words = "--", laps, "calendar", *(f"{count}w" for count in turns["uneven1000000"])
    report = report_of_run([], folder, "", *words)
    assert end_of_run([], folder, "", "--translate-only", *words) == end_in(report)
    check_hops(report, [], folder, "", *words)


def test_long_work_takes_at_least_a_second_by_every_clock(texts_of, laps):
    work = f"{laps} rdtsc 200000000 >/dev/null"
    texts = texts_of({clock: {"command": [laps, clock, *["200000000w"] * 4]} for clock in ("time", "times", "monotonic")} | {
        "date": f"for i in 1 2 3 4; do start=$(date +%s%N); {work}; echo $(($(date +%s%N) - start)); done",
        "bash": {"command": ["bash", "-c", f"for i in 1 2 3 4; do SECONDS=0; {work}; echo ${{SECONDS}}000000000; done"]}})
    assert len(texts) == 5
    for name, text in texts.items():
        assert len(numbers(text)) == 4 and all(SECOND <= lap < 3 * SECOND for lap in numbers(text)), (name, text)


def test_a_driver_that_has_logged_for_long_still_times_the_programs_that_it_starts(texts_of):
    script = ("import os, subprocess, time\nend = time.time() + 1.5\nwhile time.time() < end: os.getppid(); sum(range(20000))\n"
              "start = time.time_ns()\n"
              "subprocess.call(['sh', '-c', 'i=0; while [ $i -lt 500000 ]; do i=$((i + 1)); done']); print(time.time_ns() - start)")
    assert int(texts_of({"t": {"command": ["python3", "-c", script]}})["t"]) > SECOND / 2


def test_no_script_hangs_on_the_clock_or_finds_that_it_has_not_run(texts_of):
    texts = texts_of({
        "benchmark": "perl -MBenchmark -e 'timeit(1, sub { my $sum; $sum += $_ for 1 .. 1000 }); print 1'",
        "autorange": "python3 -c 'import timeit; print(min(timeit.Timer(\"sum(range(99))\").autorange()[0] for _ in range(4)))'",
        "soak": "python3 -c 'import time\nend = time.monotonic() + 1\nwhile time.monotonic() < end: sum(range(50000))\nprint(1)'",
        "tcl": "echo 'set t [clock milliseconds]; time {incr x} 1000000; puts [expr {[clock milliseconds] - $t}]' | tclsh",
        "used": "perl -e '$x += $_ for 1 .. 1000000; print 100 * (times)[0]'"})
    assert len(texts) == 5 and all(int(text) > 0 for text in texts.values()), texts


@pytest.mark.parametrize("now", ["$SECONDS", "$(date +%s)"])
def test_a_soak_of_short_programs_loses_no_second_to_their_files(now, texts_of):
    soak = f"end=$(({now} + 1)); while [ {now} -lt $end ]; do seq 9 >log; [ -s log ]; grep -q 9 log; n=$((n + 1)); done; echo $n"
    assert int(texts_of({"t": {"command": ["bash", "-c", soak]}})["t"]) > 40


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_source_that_is_written_again_after_long_work_is_newer_by_whole_seconds_than_its_target(shell, texts_of):
    work = "sh -c 'i=0; while [ $i -lt 400000 ]; do i=$((i + 1)); done'"
    script = f"echo 1 >source; cat <source >target; {work}; echo 2 >source; perl -e 'print -M q(source) < -M q(target)'"
    assert texts_of({"t": {"command": [shell, "-c", f"{work}; {script}"]}})["t"] == "1"


def test_a_script_that_checks_its_own_time_at_the_end_finds_no_second_for_each_file(texts_of):
    script = "for i in $(seq 100); do seq 3 >f; [ -s f ]; cat f >g; done; echo $SECONDS"
    assert int(texts_of({"t": {"command": ["bash", "-c", script]}})["t"]) < 12


@pytest.mark.parametrize("write", ["open('config.py', 'w').write(text)", "os.remove('config.py'); open('config.py', 'w').write(text)",
                                   "open('new', 'w').write(text); os.rename('new', 'config.py')"])
def test_a_module_that_one_process_writes_again_is_loaded_again(write, texts_of, folder):
    (folder / "config.py").write_text("")
    (folder / "driver.py").write_text(f"import config, importlib, os\nfor width in range(4):\n  text = f'WIDTH = {{width}}'; {write}\n"
                                      "  print(importlib.reload(config).WIDTH)\n")
    assert texts_of({"t": "python3 driver.py"})["t"].split() == list("0123")


@pytest.mark.xfail(strict=True, reason="W3590: the work before a reading of the clock decides its second")
def test_a_test_that_seeds_itself_from_the_clock_keeps_its_stimulus_when_its_build_takes_longer(texts_of, laps):
    texts = texts_of({name: {"command": f"{laps} time {turns} >/dev/null; date +%s # {{seed}}", "seeds": [7]}
                      for name, turns in (("brief", 1000), ("long", 130_000_000))})
    assert len(texts) == 2 and len(set(texts.values())) == 1


@pytest.mark.xfail(strict=True, reason="W3591: between surveys, a lap that makes a call is taken to be as long as the survey's")
@pytest.mark.parametrize("turns", [[10**5] * 1300 + [2 * 10**8], [2 * 10**8, 4 * 10**7]])
def test_a_lap_that_is_unlike_those_before_it_is_timed_within_a_factor_of_two(turns, texts_of, laps):
    last = numbers(texts_of({"t": {"command": [laps, "monotonic", *(f"{count}w" for count in turns)]}})["t"])[-1]
    assert 0.5 < last / (TICK * turns[-1]) < 2


def test_a_timer_goes_by_a_threads_processor_time_and_may_outlive_it(texts_of, folder):
    (folder / "timer.c").write_text("""#include <pthread.h>
        #include <signal.h>
        #include <stdio.h>
        #include <time.h>
        #include <unistd.h>
        volatile int alarms;
        void on_alarm(int signal) { ++alarms; }
        void* work(void* unused) {
          timer_t timer;
          struct itimerspec setting = {.it_value = {0, 20000000}};
          if (timer_create(CLOCK_THREAD_CPUTIME_ID, 0, &timer) != 0 || timer_settime(timer, 0, &setting, 0) != 0) return 0;
          usleep(50000);
          printf("%d after a sleep\\n", alarms);
          while (alarms == 0) {}
          timer_settime(timer, 0, &setting, 0);
          return 0;
        }
        int main(void) {
          pthread_t thread;
          signal(SIGALRM, on_alarm);
          pthread_create(&thread, 0, work, 0);
          pthread_join(thread, 0);
          for (volatile int turn = 0; turn < 20000000; ++turn) {}
          printf("%d in all\\n", alarms);
        }""")
    subprocess.run(["gcc", "-pthread", "timer.c", "-o", "timer"], cwd=folder, check=True)
    assert texts_of({"t": "./timer"})["t"] == subprocess.check_output([folder / "timer"], text=True) == "0 after a sleep\n1 in all\n"


def test_a_timeout_just_after_exec_delivers_the_same_files_in_its_replay(tine, folder):
    (folder / "again.c").write_text("""#include <fcntl.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(int count, char** words) {
          int file = open("rounds", O_RDWR | O_CREAT | O_CLOEXEC, 0644);
          if (ftruncate(file, 8) != 0) return 1;
          ++*(long*)mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
          return execv(words[0], words);
        }""")
    subprocess.run(["gcc", "-static", "again.c", "-o", "again"], cwd=folder, check=True)
    listed = write_list(folder, {"t": {"seeds": 20}}, image=str(tools_image()), command=["./again", "{seed}"], timeout=0.1)
    ran = tine.run("--tests", listed)
    assert "20 timeout" in ran.stderr, ran
    replayed = tine("replay", ran.result["run"], "--batch")
    assert "steps match the record" in replayed.stderr, replayed
