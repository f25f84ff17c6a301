"""With `branch_at`, each test goes on from one boot with what is its own, or is refused by name."""

import re
import signal

import pytest

from harness.listed import by_name, write_list
from harness.verilated import driven_bench, timed_bench

FILES = {"early.hex": "aa", "late.hex": "aa"}

# The top's file `boot` says what it does before the branch.
PLAIN = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <random>
int main(int argc, char** argv) {
  const std::string_view boot(reinterpret_cast<const char*>(tine::input("boot").data()), tine::input("boot").size());
  std::mt19937 engine;
  std::printf("%s booted\\n", argv[0]);
  if (boot == "count") std::printf("%d\\n", argc);
  if (boot == "list") for (const auto& entry : std::filesystem::directory_iterator(".")) std::puts(entry.path().c_str());
  if (boot == "engine") engine.seed(std::random_device()());
  if (boot == "draw") std::printf("%d %ld\\n", rand(), lrand48());
  if (boot == "end") return 0;
  if (boot == "abort") std::abort();
  tine_branch();
  tine_branch();
  std::printf("%s %d %ld %lu\\n", argv[argc - 1], rand(), lrand48(), engine());
}
"""


def run(tine, folder, program, tests, **top):
    for word in ["aa", "bb"]:
        (folder / word).write_text(word + "\n")
    (folder / "copy").write_text("aa\n")
    outcome = tine.run("--slots", 2, "--seed", 1, "--tests", write_list(folder, tests, **top), program)
    return outcome, by_name(tine, outcome.result["run"])


def run_plain(tine, folder, compile_program, boot, tests):
    (folder / "boot").write_text(boot)
    return run(tine, folder, compile_program(PLAIN), tests, files={"boot": "boot"}, branch_at="call")


def without_dates(files):
    return {name: re.sub(rb"\$date.*?\$end", b"", data, flags=re.S) for name, data in files.items()}


@pytest.mark.parametrize("branch_at", [0, 99, "call"])
def test_a_branched_test_has_the_text_and_files_of_a_lone_one(branch_at, tine, tmp_path):
    tests = {"plain": {}, "argument": ["+late=7"], "file": {"files": {"late.hex": "bb", "early.hex": "copy"}}}
    top = {"args": ["+early=3", "+verilator+seed+{seed}"], "files": FILES}
    lone, _ = run(tine, tmp_path, timed_bench(), tests, **top)
    outcome, _ = run(tine, tmp_path, timed_bench(), tests, branch_at=branch_at, **top)
    assert outcome.code == 0 and outcome.stdout.count("early 3 aa") == 1 and "late " not in outcome.stdout, outcome
    assert outcome.files["argument/stdout.log"].startswith(b"early 3 aa 0\nlate 7 aa\n")
    assert outcome.files["file/stdout.log"].startswith(b"early 3 aa 0\nlate -1 bb\n")
    for name in [f"{test}/{file}" for test in tests for file in ["sim.log", "dump.vcd"]]:
        assert without_dates(outcome.files)[name] == without_dates(lone.files)[name], name
    assert outcome.files.keys() == lone.files.keys()
    tine.check("replay", outcome.result["run"])


def test_an_fst_waveform_that_the_boot_opened_is_whole_in_each_test(tine, tmp_path):
    tests = {"short": ["+cycles=20"], "long": ["+cycles=5000"]}
    lone, _ = run(tine, tmp_path, driven_bench(), tests, args=["+wave=dump.fst"])
    outcome, _ = run(tine, tmp_path, driven_bench(), tests, args=["+wave=dump.fst"], clock="tb.clk", branch_at=3)
    assert outcome.code == 0 and outcome.stdout.startswith("edge 1\nedge 2\nedge 3\n") and "edge 4" not in outcome.stdout, outcome
    assert outcome.files == lone.files and outcome.files["short/dump.fst"] != outcome.files["long/dump.fst"]


def test_a_test_that_differs_in_what_the_boot_had_read_is_refused(tine, tmp_path):
    tests = {
        "+early=": ["+early=1"],
        "+verbose": ["+verbose=2"],
        "+verilator+rand+reset+2": ["+verilator+rand+reset+2"],
        "early.hex": {"files": {"early.hex": "bb"}},
        "optional.hex": {"files": {"optional.hex": "bb"}},
    }
    outcome, listed = run(tine, tmp_path, timed_bench(), {**tests, "other": ["+late=1"]}, files=FILES, branch_at=99)
    assert outcome.code == 1 and listed["other"]["verdict"] == "passed", outcome
    for name in tests:
        assert listed[name]["verdict"] == "failed" and re.match(rf"refused: its \w+ {re.escape(name)}", listed[name]["reason"]), listed
        assert b"late" not in outcome.files[f"{name}/stdout.log"]

    _, listed = run(tine, tmp_path, timed_bench(), {"other": ["+late=1"]}, files=FILES, branch_at=100)
    assert "+late= was read before the branch" in listed["other"]["reason"]
    _, listed = run(tine, tmp_path, timed_bench(), {"seeded": {}}, args=["+early={seed}"], files=FILES, branch_at=0)
    assert "+early= was read before the branch" in listed["seeded"]["reason"]


def test_each_seed_draws_its_own_numbers_or_is_refused(tine, tmp_path):
    tests = {"a": {"args": ["+draw_late"], "seeds": [1, 2, 3]}, "b": {"args": ["+draw_late"], "seeds": [3]}}
    tests |= {"alike": {"seeds": 2}, "reads": {"args": ["+late={seed}"], "seeds": 2}, "single": {}}
    outcome, listed = run(tine, tmp_path, timed_bench(), tests, args=["+draw_early"], files=FILES, branch_at="call")
    early, late = zip(*(re.findall(rb"drew (\w+)", outcome.files[f"{name}/stdout.log"]) for name in ["a-1", "a-2", "a-3", "b-3"]))
    assert len(set(early)) == 1 and len(set(late)) == 3 and late[2] == late[3]
    assert [name for name, test in listed.items() if test["verdict"] != "passed"] == ["alike-1", "alike-2", "reads-1", "reads-2"]
    assert listed["alike-1"]["reason"].startswith("refused: its seeds all ran alike")


def test_a_boot_may_draw_only_from_a_seed_that_its_tests_share(tine, tmp_path):
    tests = {"a": {"args": ["+draw_late"], "seeds": 2}, "single": {}}
    _, listed = run(tine, tmp_path, timed_bench(), tests, args=["+draw_early", "+verilator+seed+{seed}"], files=FILES, branch_at=99)
    for test in listed.values():
        assert (test["reason"] or "").startswith(f"refused: its argument +verilator+seed+{test['seed']} comes too late"), listed
    outcome, _ = run(tine, tmp_path, timed_bench(), tests, args=["+draw_early", "+verilator+seed+1"], files=FILES, branch_at=99)
    assert outcome.code == 0 and outcome.files["a-1/stdout.log"] != outcome.files["a-2/stdout.log"], outcome


SEEDED = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <random>
unsigned lfsr;
char** saved;
%s
int main(int argc, char** argv) {
  %s
  tine_branch();
  %s
  std::printf("%%s %%u", argv[argc - 1], lfsr);
}
"""
TOO_LATE = "its argument +verilator+seed+"


@pytest.mark.parametrize("outside, boot, test, reason", [
    ("", "lfsr = atoi(argv[2] + 16);", "rand();", TOO_LATE),
    ("", "for (const char* at = argv[2]; *at != 0; ++at) lfsr += *at;", "rand();", TOO_LATE),
    ("", "lfsr = argv[2][16];", "rand();", TOO_LATE),
    ("", "saved = argv;", "srand(atoi(saved[2] + 16));", TOO_LATE),
    ("static void Parse(char** words) { lfsr = atoi(words[1] + 16); }", "Parse(argv + 1);", "rand();", TOO_LATE),
    ("[[gnu::constructor]] void Early(int, char** argv) { lfsr = atoi(argv[2] + 16); }", "", "rand();", TOO_LATE),
    ("", "lfsr = std::random_device()();", "rand();", "its seeds would share a number"),
    ("", "lfsr = rand();", "", "its seeds all ran alike"),
    ("", "std::mt19937 engine;", "engine.seed(atoi(argv[2] + 16)), lfsr = engine();", None),
    ("", 'for (int i = 1; i < argc; ++i) if (!strncmp(argv[i], "-v", 2)) lfsr = strlen(argv[i]);', "", None),
    ("", 'while (getopt(argc, argv, "v") != -1) ++lfsr; argc -= optind, argv += optind;', "", None),
    ("", 'while (getopt(argc, argv, "v:") != -1) lfsr = atoi(optarg + 16);', "rand();", TOO_LATE),
    ("", 'while (getopt(argc, argv, "-v") != -1) lfsr = optarg ? atoi(optarg + 16) : 0;', "rand();", TOO_LATE),
], ids=["position", "loop", "digit", "saved", "helper", "constructor", "entropy", "printed", "engine", "compared", "getopt",
        "optarg", "in order"])
def test_a_seed_reaches_its_test_whole_or_the_test_is_refused(outside, boot, test, reason, tine, tmp_path, compile_program):
    program = compile_program(SEEDED % (outside, boot, test))
    outcome, listed = run(tine, tmp_path, program, {"t": {"seeds": [7, 8]}}, args=["-v", "+verilator+seed+{seed}"], branch_at="call")
    if reason:
        assert all((test["reason"] or "").startswith("refused: " + reason) for test in listed.values()), listed
    else:
        assert outcome.code == 0 and outcome.files["t-8/stdout.log"].startswith(b"+verilator+seed+8 "), outcome


def test_a_bench_may_keep_the_empty_tine_branch_of_its_plain_build(tine, tmp_path, compile_program):
    source = '#include <cstdio>\nextern "C" void tine_branch() {}\nint main(int, char** argv) { tine_branch(), std::puts(argv[1]); }'
    outcome, _ = run(tine, tmp_path, compile_program(source), {"a": ["one"], "b": ["two"]}, branch_at="call")
    assert outcome.code == 0 and [outcome.files[f"{name}/stdout.log"] for name in "ab"] == [b"one\n", b"two\n"], outcome


WATCHED = """
#include <tine/tine.h>
#include <sys/time.h>
#include <unistd.h>
#include <csignal>
#include <ctime>
int main(int, char** argv) {
  for (int number : {SIGALRM, SIGPROF, SIGUSR1, SIGUSR2}) signal(number, _exit);
  sigset_t held;
  sigemptyset(&held), sigaddset(&held, SIGUSR1), sigaddset(&held, SIGPROF), sigprocmask(SIG_BLOCK, &held, nullptr), raise(SIGUSR1);
  const itimerval soon = {{}, {0, 200'000}};
  setitimer(ITIMER_PROF, &soon, nullptr);
  alarm(1000);
  timer_t timer;
  sigevent event = {.sigev_signo = SIGUSR2};
  const itimerspec later = {{}, {2000}};
  timer_create(CLOCK_MONOTONIC, &event, &timer), timer_settime(timer, 0, &later, nullptr);
  tine_branch();
  const std::string how = argv[1];
  if (how == "SIGUSR2") alarm(0);
  sigdelset(&held, how == "SIGUSR1" ? SIGUSR1 : how == "SIGPROF" ? SIGPROF : SIGHUP), sigprocmask(SIG_SETMASK, &held, nullptr);
  for (volatile bool spins = how == "SIGPROF"; spins;) {}
  sleep(how == "quick" ? 100 : 3000);
}
"""


def test_a_test_has_its_boots_timers_and_signals(tine, tmp_path, compile_program):
    names = ["SIGALRM", "SIGPROF", "SIGUSR1", "SIGUSR2"]
    tests = {name: [name] for name in [*names, "quick"]}
    outcome, listed = run(tine, tmp_path, compile_program(WATCHED), tests, branch_at="call", timeout=20)
    assert [listed[name]["reason"] for name in names] == [f"exit with status {signal.Signals[name].value}" for name in names], listed
    assert listed["quick"]["verdict"] == "passed"
    tine.check("replay", outcome.result["run"])


def test_main_finds_each_tests_arguments_and_rand_after_the_branch(tine, tmp_path, compile_program):
    outcome, _ = run_plain(tine, tmp_path, compile_program, "draw", {"a": ["x"], "b": ["y", "z"], "c": []})
    words = [outcome.files[f"{name}/stdout.log"].splitlines()[2].split() for name in "abc"]
    arguments, rands, rand48s, _ = zip(*words)
    assert outcome.code == 0 and arguments == (b"x", b"z", b"program") and len(set(rands)) == len(set(rand48s)) == 3, words


@pytest.mark.parametrize("boot, keys, reason", [
    ("count", ["x"], "its argument x comes too late, since the program read argc or argv"),
    ("list", {"files": {"more": "aa"}}, "its files in the working folder come too late"),
    ("engine", {}, "its random numbers cannot be made to differ"),
])
def test_what_a_main_has_read_for_itself_counts_too(boot, keys, reason, tine, tmp_path, compile_program):
    _, listed = run_plain(tine, tmp_path, compile_program, boot, {"same": {}, "other": keys})
    assert listed["other"]["reason"].startswith("refused: " + reason), listed
    assert listed["same"]["verdict"] == ("failed" if boot == "engine" else "passed"), listed


@pytest.mark.parametrize("boot, reason", [("end", "the program ended without calling tine_branch()"), ("abort", "abort")])
def test_a_boot_that_does_not_reach_the_branch_passes_no_test(boot, reason, tine, tmp_path, compile_program):
    outcome, listed = run_plain(tine, tmp_path, compile_program, boot, {"a": {}})
    assert outcome.code != 0 and outcome.result["status"] == "failed" and listed["a"]["verdict"] == "unfinished", outcome
    assert f"no test ran, since their shared boot failed: {reason}" in outcome.stderr and "booted" in outcome.stdout, outcome


def test_a_branch_time_after_the_end_is_an_error(tine, tmp_path):
    outcome, _ = run(tine, tmp_path, timed_bench(), {"a": {}}, files=FILES, branch_at=1000)
    assert outcome.result["status"] == "failed" and "with no evaluation after branch_at (1000)" in outcome.stderr, outcome


def test_without_branch_at_the_call_does_nothing(tine, tmp_path, compile_program):
    (tmp_path / "boot").write_text("count")
    outcome = tine.run("--input", tmp_path / "boot", compile_program(PLAIN), "--", "x")
    assert outcome.code == 0 and outcome.stdout.startswith("program booted\n2\nx "), outcome
    listed, _ = run(tine, tmp_path, compile_program(PLAIN), {"a": ["x"]}, files={"boot": "boot"})
    assert listed.files["a/stdout.log"].decode() == outcome.stdout
