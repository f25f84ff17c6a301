"""Runs some nights, and then asks all that one can about them."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

from harness.cluster import Cluster
from harness.command import Tine
from nights import NEW_LINE, SEEDS, Nights, Size
from stopwatch import PATIENCE_S, Stopwatch


def measure(watch: Stopwatch, size: Size, folder: Path) -> None:
    nights = Nights(size, folder)
    run = fill(watch, nights)
    ask_of_night(watch, nights)
    ask_of_run(watch, nights, run)
    ask_of_coverage(watch, nights, run)
    with watch.dashboard():
        load_pages(watch, nights, run)
    run_again(watch, nights, run)
    move(watch, nights, run)
    cancel_and_remove(watch, nights, run)


def fill(watch: Stopwatch, nights: Nights) -> str:
    """Returns the last night's run of job0."""
    def run(night: int, number: int) -> None:
        ran = watch.tine("run", "--no-backtrace", *watch.slots, *nights.job(night, number), timeout_s=PATIENCE_S, keep_stdout=False)
        assert ran.code == 1, ran

    for night in range(nights.size.nights):
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(run, [night] * nights.size.runs, range(night == nights.last, nights.size.runs)))
    result = nights.folder / "result.json"
    text = watch.text("run", "run", "--result", result, *watch.slots, *nights.job(nights.last, 0), code=1)
    assert f"{nights.size.tests} tests: {nights.counts()['passed']} passed" in text
    return str(json.loads(result.read_text())["run"])


def ask_of_night(watch: Stopwatch, nights: Nights) -> None:
    size, night, counts = nights.size, ("--night", f"n{nights.last}"), nights.counts()
    assert f"\n{size.runs * size.nights} runs: " in watch.text("ls", "ls")
    assert len(watch.json("ls", "ls")) == size.runs * size.nights
    report = watch.text("ls --night", "ls", *night)
    assert len(re.findall(r"^\d+ failed", report, re.M)) == nights.error_count()
    assert f"\n{size.runs * SEEDS} failed, with a new error" in report
    assert watch.text("ls --night --failed", "ls", *night, "--failed").count("tine replay") == size.runs * counts["failed"]
    failed = watch.json("ls --night --failed", "ls", *night, "--failed")
    assert [len(run["unpassed_tests"]) for run in failed] == size.runs * [size.tests - counts["passed"]]
    assert watch.text("ls --night --baseline", "ls", *night, "--baseline", "n0") == report

    junit = nights.folder / "night.xml"
    watch.text("wait --night --junit --fail-on", "wait", *night, "--junit", junit, "--fail-on", "new", "--no-backtrace", code=1)
    assert len(ElementTree.parse(junit).findall(".//failure")) == size.runs * counts["failed"]

    assert f"t0-* has failed since n{nights.last} " in watch.text("history", "history", "job0")
    assert len(watch.json("history", "history", "job0")[0]["runs"]) == size.nights
    [job] = watch.json("history TEST", "history", "job0", "t0")
    assert [run["failed"] for run in job["runs"]] == nights.last * [0] + [SEEDS]


def ask_of_run(watch: Stopwatch, nights: Nights, run: str) -> None:
    size, out = nights.size, nights.folder / "out"
    assert "t0-1" in watch.text("tests", "tests", run)
    assert {test["name"]: test["verdict"] for test in watch.json_lines("tests", "tests", run)} == nights.verdicts()
    assert sum(test.get("new") is True for test in watch.json_lines("tests --baseline", "tests", run, "--baseline", "n0")) == SEEDS
    assert run in watch.text("completing a run", "__complete", "--", "logs", run[:2])
    assert "t0-1" in watch.text("completing a test", "__complete", "--", "logs", run, "--task", "t0")
    watch.text("logs", "logs", run)
    log = watch.stdout("logs --task", "logs", run, "--task", "t0-1")
    assert len(log) > size.log_bytes and f"tb.sv:{NEW_LINE}:" in log[-100:]
    assert watch.json_lines("logs --task", "logs", run, "--task", "t0-1")
    assert watch.stdout("steps", "steps", run).count("\n") >= size.tests
    assert len(watch.json_lines("steps", "steps", run)) >= size.tests
    assert watch.json("profile", "profile", run)["tasks"] > size.tests

    watch.text("wait", "wait", run, code=1)
    watch.text("wait --junit", "wait", run, "--junit", nights.folder / "run.xml", "--no-backtrace", code=1)
    assert len(ElementTree.parse(nights.folder / "run.xml").findall(".//testcase")) == size.tests
    watch.text("wait --out --only", "wait", run, "--out", out, "--only", "t0-1", "--no-backtrace", code=1)
    assert (out / "t0-1/stdout.log").read_text() == log
    for label in "wait --out", "wait --out, again":
        watch.text(label, "wait", run, "--out", out, "--no-backtrace", code=1)
        assert len(list(out.glob("*/dump*.txt"))) == size.tests * size.files
    (out / "coverage.dat").rename(nights.folder / "sum.dat")
    shutil.rmtree(out)


def ask_of_coverage(watch: Stopwatch, nights: Nights, run: str) -> None:
    size, night, folder = nights.size, ("--night", f"n{nights.last}"), nights.folder
    covered = sum(not line.endswith(b" 0") for line in (folder / "sum.dat").read_bytes().splitlines()[1:])
    assert re.search(rf"^all +{size.points} +{covered} ", watch.text("coverage", "coverage", run), re.M)
    assert watch.json("coverage", "coverage", run)["covered"] == covered
    assert len(watch.json("coverage --night --write", "coverage", *night, "--write", folder / "night.dat")["runs"]) == size.runs
    ranked = watch.json("coverage --rank", "coverage", run, "--tests", nights.lists[True], "--rank", folder / "short.toml")
    assert sum(test["adds"] for test in ranked["ranking"]["tests"]) == covered
    lists = [f"--tests=job{number}={nights.lists[True]}" for number in range(size.runs)]
    ranked = watch.json("coverage --night --rank", "coverage", *night, *lists, "--rank", folder / "short")
    assert sum(test["adds"] for test in ranked["ranking"]["tests"]) == ranked["covered"]


def load_pages(watch: Stopwatch, nights: Nights, run: str) -> None:
    size = nights.size
    assert len(watch.page("runs", "night/24h")["runs"]) == size.runs * size.nights
    watch.page("nodes", "nodes")
    assert len(watch.page("run", f"run/{run}")["tests"]["groups"]) == min(nights.error_count(), 100)
    assert watch.page("steps", f"steps/{run}/0")["total"] >= size.tests
    assert watch.page("a test's id", f"task/{run}/{b't0-1'.hex()}") == "0.0"
    assert watch.page("test", f"test/{run}/0.0")["new"]
    assert f"tb.sv:{NEW_LINE}:" in watch.page("text", f"text/{run}/0.0")["text"]
    assert watch.page("history", f"history/{run}")["runs"][-1]["run"] == run
    assert watch.page("a test's history", f"history/{run}/0.0")["runs"][-1]["failed"] == SEEDS
    assert watch.page("coverage", f"coverage/{run}")["points"] == size.points
    assert len(watch.page("a night's coverage", f"coverage/{run}/night")["runs"]) == size.runs


def run_again(watch: Stopwatch, nights: Nights, run: str) -> None:
    test, listed = (run, "--task", "t0-1"), ("--tests", nights.lists[True], nights.program)
    assert f"tb.sv:{NEW_LINE}:" in watch.text("replay --task", "replay", *test)
    watch.text("replay", "replay", run, "--batch", *watch.slots)
    assert "main" in watch.text("debug", "debug", *test, "--", "-nx", "-batch", "-ex", "break main", "-ex", "continue")
    watch.text("diff", "diff", run, run)
    assert [why["cause"] for why in watch.json("why --night", "why", "--night", f"n{nights.last}")] == ["inputs"]
    assert watch.json("why", "why", *test)["cause"] == "inputs"
    assert f"tb.sv:{NEW_LINE}:" in watch.text("rerun", "rerun", *test, code=1)
    assert "1 test: 1 failed" in watch.text("run --only", "run", "--only", "t0-1", *watch.slots, *listed, code=1)
    unpassed = nights.size.tests - nights.counts()["passed"]
    assert f"{unpassed} tests: " in watch.text("run --failed-in", "run", "--failed-in", run, *watch.slots, *listed, code=1)


def move(watch: Stopwatch, nights: Nights, run: str) -> None:
    folder = nights.folder
    watch.text("export", "export", run, folder / "run.tine")
    watch.text("export --task", "export", run, "--task", "t0-1", folder / "test.tine")
    watch.text("export --night", "export", "--night", f"n{nights.last}", folder / "night")
    with Tine(folder / "elsewhere") as elsewhere:
        other = Stopwatch(elsewhere)
        assert other.stdout("import", "import", folder / "run.tine").strip() == run
        other.text("import a night", "import", folder / "night")
        assert len(json.loads(elsewhere.check("ls", "--json"))) == nights.size.runs
        watch.times |= other.times
    for name in "night", "elsewhere":
        shutil.rmtree(folder / name)


def cancel_and_remove(watch: Stopwatch, nights: Nights, run: str) -> None:
    submitted = watch.stdout("submit", "submit", *watch.slots, *nights.job(nights.last, nights.size.runs)).strip()
    watch.text("cancel", "cancel", submitted)
    watch.text("cancel --night", "cancel", "--night", f"n{nights.last}")
    watch.text("rm", "rm", submitted)
    assert submitted not in watch.tine.check("ls", "--json")
    if isinstance(watch.tine, Cluster):
        assert submitted in watch.text("bin list", "bin", "list")
        watch.text("bin purge", "bin", "purge", submitted)
        assert all(node["pid"] for node in watch.json("cluster status", "cluster", "status")["nodes"])
