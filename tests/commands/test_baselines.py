"""Runs and tests are compared with their own earlier selves, and never with a change that a gate has refused."""

import json
import os
import pwd
import shutil

import pytest

from harness.listed import SUBJECT, by_name, write_list
from harness.users import add_user

OLD, NEW = "say=%Error: uart.sv:12: parity differs", "say=%Error: dma.sv:7: burst overran"
GATE = ["--fail-on", "new"]


@pytest.fixture
def run(tine, compile_program, tmp_path):
    def run(lines, *flags, tine=tine):
        return tine.run("--name", "core", "--tests", write_list(tmp_path, {"add": lines}), *flags, compile_program(SUBJECT))

    return run


def test_a_gate_goes_by_the_last_run_that_was_let_through(run):
    assert run([OLD]).code == 1
    assert [run([OLD, NEW], *GATE).code for _ in range(6)] == 6 * [1]
    assert [run(lines, *GATE).code for lines in ([OLD], [NEW], [OLD], [], [OLD], [OLD])] == [0, 1, 0, 0, 1, 1]


def test_an_error_that_a_gated_change_has_mended_is_new_when_it_returns(run):
    run([OLD, NEW])
    assert [run(lines, *GATE).code for lines in ([OLD], [OLD, NEW], [OLD, NEW], [OLD])] == [0, 1, 1, 0]


def test_a_second_try_fails_the_gate_of_wait_too(tine, run):
    run([OLD], "--night", "monday")
    tries = [run(lines).result["run"] for lines in ([OLD, NEW], [OLD, NEW], [OLD])]
    assert [tine("wait", one, *GATE).code for one in tries] == [1, 1, 0]


def test_a_refused_change_or_an_earlier_try_makes_nothing_old_in_a_night(run):
    run([], "--night", "monday")
    run([NEW], *GATE)
    assert all("with a new error" in run([NEW], "--night", "tuesday").stderr for _ in range(2))
    assert "new" not in run([NEW], "--night", "wednesday").stderr


@pytest.fixture
def run_bench(tine, compile_program, tmp_path):
    def run_bench(bench, lines, *flags, cwd):
        """`bench` is a folder with a Vtb and a list, and the job has its default name."""
        folder = tmp_path / bench
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copy(compile_program(SUBJECT), folder / "Vtb")
        return tine.run("--tests", write_list(folder, {"smoke": lines}), *flags, folder / "Vtb", cwd=tmp_path / cwd).code

    return run_bench


@pytest.mark.parametrize("baseline", [[], ["--baseline", "monday"]])
@pytest.mark.parametrize(
    ("tops", "cwd"), [(("monday", "merge"), "{top}"), (("2027-01-08", "2027-01-09"), "."), (("old", "new"), "{top}/{bench}")])
def test_two_benches_of_one_name_are_two_jobs_in_each_nights_folder(tops, cwd, baseline, run_bench, tmp_path):
    def run(top, bench, lines, *flags):
        if "bench" in cwd:
            (tmp_path / top / ".git").mkdir(parents=True, exist_ok=True)
        return run_bench(f"{top}/{bench}", lines, *flags, cwd=cwd.format(top=top, bench=bench))

    assert [run(tops[0], bench, lines, "--night", "monday") for bench, lines in (("alu", []), ("cache", [OLD]))] == [0, 1]
    assert [run(tops[1], bench, [OLD], *GATE, *baseline) for bench in ("alu", "cache")] == [1, 0]


@pytest.mark.parametrize("baseline", [[], ["--baseline", "monday"]])
def test_so_are_two_that_are_each_run_from_their_own_folder(baseline, run_bench):
    assert [run_bench(bench, lines, "--night", "monday", cwd=bench) for bench, lines in (("alu", []), ("cache", [OLD]))] == [0, 1]
    assert [run_bench(bench, [OLD], *GATE, *baseline, cwd=bench) for bench in ("alu", "cache")] == [1, 0]


@pytest.mark.xfail(strict=True, reason="W3106: outside a checkout, only a gate tells them apart")
def test_each_of_those_has_a_history_of_its_own(tine, run_bench):
    for bench in "alu", "cache":
        run_bench(bench, [], cwd=bench)
    assert len(json.loads(tine.check("history", "--json", "Vtb"))) == 2


@pytest.mark.parametrize("first_seeds", [3, [11, 12]])
def test_two_sections_of_one_name_are_two_tests(first_seeds, tine, compile_program, tmp_path):
    def run(second, *flags):
        sections = [(first_seeds, OLD), ([725388958], second)]
        (tmp_path / "tests.toml").write_text(
            "".join(f'[[test]]\nname = "mul"\nseeds = {seeds}\nargs = ["say={{seed}}", "{line}"]\n' for seeds, line in sections))
        return tine.run("--tests", tmp_path / "tests.toml", *flags, compile_program(SUBJECT))

    run("say=fine", "--night", "monday")
    assert run("say=fine", "--baseline", "monday", *GATE).code == 0
    ran = run(OLD, "--baseline", "monday", *GATE)
    assert ran.code == 1
    assert [name for name, test in by_name(tine, ran.result["run"], "--baseline", "monday").items() if test["new"]] == ["mul-725388958"]


def test_a_colleagues_later_run_in_a_night_is_no_baseline(start_cluster, run):
    cluster = start_cluster(3)
    assert pwd.getpwuid(os.geteuid()).pw_name != "nightly"
    nightly, boris, chen = (add_user(cluster, name, "cpu") for name in ("nightly", "boris", "chen"))
    assert [run(lines, "--night", "monday", tine=user).code for user, lines in ((nightly, []), (boris, [NEW]))] == [0, 1]
    assert [run(lines, *GATE, tine=boris).code for lines in ([NEW, OLD], [NEW, OLD], [NEW], [], [NEW])] == [1, 1, 0, 0, 1]
    assert [run([NEW], "--baseline", "monday", *GATE, tine=user).code for user in (nightly, chen, boris)] == [1, 1, 0]


def test_history_dates_an_error_apart_from_a_waived_one_and_passes_over_a_night_without_its_test(tine, compile_program, tmp_path):
    waiver = {"test": "*", "error": "parity differs", "reason": "BUG-1"}
    for number, lines in enumerate([[], [OLD], None, [OLD, NEW], None, [NEW]]):
        tests = {"alu": []} | ({} if lines is None else {"dma": lines})
        tine.run("--name", "soc", "--night", f"n{number}", "--tests", write_list(tmp_path, tests, [waiver]), compile_program(SUBJECT))
    for words in ["soc"], ["soc", "dma"]:
        [job] = json.loads(tine.check("history", "--json", *words))
        [streak] = job["failing"]
        assert [streak[key]["night"] for key in ("not_in", "since", "error_since")] == ["n0", "n1", "n3"]
        [line] = [line for line in tine.check("history", *words).splitlines() if "since" in line and "overran" in line]
        assert "with this error since n3" in line
