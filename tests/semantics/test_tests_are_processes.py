"""Each test of a list runs as a process would, in a folder of its own, whatever the other tests are."""

import pytest

from harness.listed import SUBJECT, by_name, write_list

WHOLE_LIFE = b"constructed\ndestroyed\n"


@pytest.fixture
def run(tine, tmp_path, compile_program):
    def run(tests, *flags, **top):
        return tine.run("--slots", 2, "--tests", write_list(tmp_path, tests, **top), compile_program(SUBJECT), *flags)

    return run


def test_each_has_its_own_constructors_arguments_exit_handlers_and_destructors(run, tine):
    tests = {"plain": ["say=own", "atexit"], "exits": ["exit=0", "say=never"], "checks-late": ["unmatched"], "s": {"seeds": [7]}}
    outcome = run(tests, "--", "say=job", args=["say=seed {seed}"])
    listed = by_name(tine, outcome.result["run"])
    assert (outcome.code, outcome.result["status"]) == (1, "failed"), outcome
    assert [name for name, test in listed.items() if test["verdict"] != "passed"] == ["checks-late"]
    assert outcome.files["plain/stdout.log"] == b"job\nseed %d\nown\n" % listed["plain"]["seed"]
    assert outcome.files["plain/stderr.log"] == b"constructed\nexit handler\ndestroyed\n"
    assert outcome.files["exits/stderr.log"] == WHOLE_LIFE and b"never" not in outcome.files["exits/stdout.log"]
    assert outcome.files["s-7/stdout.log"] == b"job\nseed 7\n"
    assert "constructed" not in outcome.stdout + outcome.stderr


def test_a_test_sees_its_own_files_and_delivers_those_that_it_changed(run, tmp_path):
    (tmp_path / "data/deep").mkdir(parents=True)
    for name in ["rom", "one", "two", "extra", "data/deep/table"]:
        (tmp_path / name).write_text(f"{name}\n")
    tests = {
        "a": {"args": ["show=program", "show=rom", "show=extra", "append=rom,more", "write=/out/made,a"], "files": {"program": "one"}},
        "b": {"args": ["show=program", "show=rom", "write=/out/made,b"], "files": {"program": "two", "rom": "one"}},
        "c": {"args": ["show=in/deep/table", "write=in/new,c", "list"], "files": {"in": "data"}},
    }
    outcome = run(tests, "--input", tmp_path / "extra", files={"rom": "rom"})
    assert outcome.code == 0, outcome
    assert {name: text for name, text in outcome.files.items() if text != WHOLE_LIFE} == {
        "a/stdout.log": b"one\nrom\nextra\n",
        "a/rom": b"rom\nmore",
        "a/made": b"a",
        "b/stdout.log": b"two\none\n",
        "b/made": b"b",
        "c/stdout.log": b"data/deep/table\nextra\nin\nin/deep\nin/deep/table\nin/new\nrom\n",
        "c/in/new": b"c",
    }


def test_no_test_reads_the_file_that_the_last_one_had_at_that_address(run, tmp_path):
    texts = {f"t{number}": f"{number}\n" * (1 + number % 4 * 40_000) for number in range(80)}
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    outcome = run({name: {"files": {"program": name}} for name in texts}, args=["show=program"])
    assert [name for name, text in texts.items() if outcome.files[f"{name}/stdout.log"].decode() != text] == []


def test_addresses_and_random_numbers_go_by_name_and_seed_alone(run, tmp_path):
    tests = {}
    for number in range(12):
        (tmp_path / f"file{number}").write_bytes(b"x" * (1 + 50_000 * number))
        tests[f"t{number}"] = {"files": {"own": f"file{number}"}}

    def logs(names, seed=5):
        outcome = run({name: tests[name] for name in names}, "--seed", seed, args=["stack", "places=own", "fork=2,places=own", "stack"])
        assert outcome.code == 0, outcome
        return {name: outcome.files[f"{name}/stdout.log"].decode() for name in names}

    whole = logs(list(tests))
    assert logs(list(reversed(tests))) == whole
    assert logs(["t11"]) == {"t11": whole["t11"]}
    draws = [line for log in [*whole.values(), logs(["t11"], seed=6)["t11"]] for line in log.splitlines() if line.startswith("random")]
    assert len(set(draws)) == 3 * 13


def test_an_input_log_goes_by_name(run):
    tests = {name: ["clock", "fork=2,clock"] for name in "abc"}
    first = run(tests)
    again = run({name: tests[name] for name in "ca"}, "--input-log", first.result["run"])
    assert again.code == 0, again
    assert again.files == {name: text for name, text in first.files.items() if not name.startswith("b/")}


def test_a_test_may_fork_and_a_conflict_within_it_fails_only_that_test(run, tine):
    outcome = run({"clashes": ["say=before", "clash"], "forks": ["id", "fork=2,id", "child", "fork=1,write=by-child,text", "say=after"]})
    listed = by_name(tine, outcome.result["run"])
    assert outcome.result["status"] == "failed" and listed["forks"]["verdict"] == "passed", outcome
    assert listed["clashes"]["reason"].startswith("conflict: tasks 0.0.0 and 0.0.1 both wrote ")
    assert outcome.files["clashes/stdout.log"] == b"before\n"
    assert outcome.files["forks/stdout.log"] == b"0.1\n0.1.0\n0.1.1\n" + b"x" * 40 + b"\nafter\n"
    assert outcome.files["forks/stderr.log"] == WHOLE_LIFE and outcome.files["forks/by-child"] == b"text"


def test_a_file_with_the_name_of_its_text_is_kept_too(run):
    outcome = run({"t": ["say=text", "write=stdout.log,file", "write=stderr.log/inner,deep"]})
    expected = {"stdout.log": b"text\n", "stdout.log.own": b"file", "stderr.log": WHOLE_LIFE, "stderr.log.own/inner": b"deep"}
    assert outcome.files == {f"t/{name}": text for name, text in expected.items()}
    assert any("stdout.log.own" in warning["text"] for warning in outcome.result["warnings"])


def test_its_stdin_is_ready_and_at_its_end(tine, tmp_path, compile_program):
    program = compile_program("""
        #include <poll.h>
        #include <unistd.h>
        int main() { pollfd in = {0, POLLIN, 0}; char byte; return poll(&in, 1, -1) != 1 || read(0, &byte, 1) != 0; }
    """)
    assert tine.run("--tests", write_list(tmp_path, {"t": []}), program).result["status"] == "ok"
