"""The examples do what their comments say, and agree with their plain builds. Needs `make examples plain-examples`."""

import re
import shutil
import subprocess

import pytest

from harness.build import BUILD, REPO

EXAMPLES = BUILD / "examples"
ISCAS = REPO.parent / "shared/data/iscas"


def run_plain(folder, name, *arguments):
    """The plain build's stdout, and the files that it made in `folder`."""
    folder.mkdir(exist_ok=True)
    inputs = set(folder.iterdir())
    done = subprocess.run([BUILD / "plain" / name, *arguments], cwd=folder, capture_output=True, text=True, timeout=300)
    return done.stdout, {file.name: file.read_bytes() for file in set(folder.iterdir()) - inputs}


def test_hello_prints_in_task_order(tine):
    outcome = tine.run(EXAMPLES / "hello")
    assert (outcome.code, outcome.stdout) == (0, "".join(f"hello from task 0.{i}\n" for i in range(4)) + "0 1 4 9\n")


def test_race_is_reported_and_a_reducer_mends_it(tine):
    outcome = tine.run(EXAMPLES / "race")
    conflict = outcome.result["conflict"]
    assert (outcome.code, conflict["task"], conflict["other"], conflict["symbol"]) == (3, "0.6", "0.4", "hits+48")
    assert "hits+48" in outcome.stderr

    fixed = tine.run(EXAMPLES / "race", "--", "fixed")
    assert fixed.code == 0 and "4 squares end in 6\n" in fixed.stdout


def test_regression_closes_coverage_in_its_second_round(tine, tmp_path):
    arguments = "--tests 200 --length 10 --seed 1".split()
    outcome = tine.run(EXAMPLES / "regression", "--", *arguments)
    assert outcome.code == 0, outcome
    first, second = (int(bins) for bins in re.findall(r"(\d+) of 735 bins", outcome.stdout))
    assert first < second == 735
    assert (outcome.stdout, outcome.files) == run_plain(tmp_path / "plain", "regression", *arguments)


def test_regression_finds_the_planted_bug_and_hang_the_same_way_on_any_slots(tine, tmp_path):
    arguments = "--tests 400 --length 20 --seed 13 --plant-bug --plant-hang".split()
    one, many = (tine.run("--slots", n, "--seed", 1, EXAMPLES / "regression", "--", *arguments) for n in (1, 4))
    assert one.result["status"] == "failed", one
    assert re.search(r"FAIL 0\.\d+: .*but the RTL has", one.stdout) and re.search(r"FAIL 0\.\d+: .*ticks", one.stdout)
    assert one.answer == many.answer
    assert one.files == run_plain(tmp_path / "plain", "regression", *arguments)[1]


def netlists():
    """Each netlist, with its numbers of faults, collapsed faults and redundant faults."""
    yield pytest.param(REPO / "examples/fault_campaign/accumulator.bench", 88, 63, 1, id="accumulator")
    table = (ISCAS / "README.md").read_text() if ISCAS.exists() else ""
    for name, *counts in re.findall(r"^\| (\w+) \| (\d+) \| (\d+) \| (\d+) \|$", table, re.MULTILINE):
        yield pytest.param(ISCAS / f"{name}.bench", *map(int, counts), id=name)


@pytest.mark.parametrize("netlist, faults, collapsed, redundant", list(netlists()))
def test_fault_campaign_agrees_with_the_literature(tine, tmp_path, netlist, faults, collapsed, redundant):
    outcome = tine.run("--input", f"netlist={netlist}", EXAMPLES / "fault_campaign", "--", "--seed", 1)
    assert outcome.code == 0 and outcome.stdout.startswith(f"{faults} faults, {collapsed} collapsed\n"), outcome
    undetected = outcome.files["faults.txt"].count(b" undetected")
    # These patterns happen to detect all that can be detected in the smaller circuits.
    assert undetected == redundant if faults < 5000 else undetected >= redundant

    (tmp_path / "plain").mkdir()
    shutil.copy(netlist, tmp_path / "plain/netlist")
    assert (outcome.stdout, outcome.files) == run_plain(tmp_path / "plain", "fault_campaign", "--seed", "1")
