"""Goes over the steps of a program that forks its own tests."""

import dataclasses
import json
from pathlib import Path
from xml.etree import ElementTree

from harness.build import compile_program
from stopwatch import Stopwatch


@dataclasses.dataclass(frozen=True)
class Size:
    children: int = 3000


def measure(watch: Stopwatch, size: Size, folder: Path) -> None:
    program, count = compile_program(Path(__file__).with_name("forks.cc")), size.children
    last, result, runs = count - 1, folder / "result.json", []
    for text in "good", "wrong":
        (folder / "last").write_text(text)
        watch.text("run", "run", *watch.slots, "--seed", 1, "--result", result, "--input", folder / "last", program, "--", count, code=1)
        runs.append(json.loads(result.read_text())["run"])
    run, test = runs[1], (runs[1], "--task", f"t{last}")
    assert f"\n{2 * count // 100} failed" in watch.text("ls", "ls")
    assert sum(test["verdict"] == "failed" for test in watch.json_lines("tests", "tests", run)) == count // 100
    assert len(watch.json_lines("steps", "steps", run)) == count
    assert watch.stdout("logs", "logs", run).count("\n") == count
    assert watch.stdout("logs --task", "logs", *test) == f"test {last}\n"
    watch.text("wait --junit", "wait", run, "--junit", folder / "run.xml", code=1)
    assert len(ElementTree.parse(folder / "run.xml").findall(".//testcase")) == count
    assert watch.stdout("peek --step", "peek", run, "--step", count, f"table[{last}]") == "5\n"
    assert [step["step"] for step in watch.json_lines("blame", "blame", run, f"table[{last}]")] == [count]
    assert f"step {count}" in watch.text("diff", "diff", *runs, code=1)
    assert "1 step matches" in watch.text("replay --task", "replay", *test)
    assert "#0" in watch.text("debug", "debug", *test, "--", "-nx", "-batch", "-ex", "backtrace")
    with watch.dashboard():
        assert watch.page("run", f"run/{run}")["failed_tasks"] == count // 100
        assert watch.page("test", f"test/{run}/0.{last}")["verdict"] == "passed"
