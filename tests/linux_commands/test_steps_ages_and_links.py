"""The ages of files, and links to them, mean between the parts of a test what they mean on Linux."""

import pytest

from harness.images import image_of
from harness.listed import SUBJECT, by_name, verdicts, write_list


@pytest.fixture
def run_list(tine, tmp_path, compile_program):
    folder = tmp_path / "bench"
    folder.mkdir()
    (folder / "old").write_text("7")
    (folder / "old_error").write_text("ERROR: tb.v:1: of last night\n")
    image = str(image_of("cat", "ln", "ls", "mkdir", "rm", "touch"))
    return lambda tests, **top: tine.run("--tests", write_list(folder, tests, **{"image": image} | top), compile_program(SUBJECT))


def test_after_finds_the_files_in_the_order_of_their_ages(run_list):
    before = "touch -d 1999-01-01 ancient; printf 1 >same; for f in changed grown z /tmp/y x; do ls >$f; done; touch -r x twin"
    tests = {"t": ["write=w,1", "write=changed,2", "write=same,1", "write=a,1", "fork=1,append=grown,+"]}
    order = "ancient old given z /tmp/y x w changed same a grown last".split()
    after = f"ls >last; ls -rt {' '.join(sorted(order))}; [ ! x -nt twin ] && [ ! twin -nt x ]"
    ran = run_list(tests, before=before, after=after, files={"given": "old"})
    assert ran.code == 0 and ran.files["t/stdout.log"].decode().split() == order, ran


def test_after_dates_no_file_with_a_time_that_before_has_used(run_list):
    """Python's cache takes a module for unchanged if it has the size and the second that it had."""
    show = "ls -l --time-style=+%s module"
    tests = {f"t{count}": {"before": f"for i in {'x ' * count}; do ls -R / >x; done; ls >module; {show}"} for count in (1, 7, 100)}
    ran = run_list(tests, after=f"ls >module; {show}")
    assert ran.code == 0, ran
    for name in tests:
        first, second = (int(line.split()[-2]) for line in ran.files[f"{name}/stdout.log"].splitlines())
        assert first < second, ran


def test_the_clock_of_after_goes_on_from_that_of_before(run_list):
    """The files of the earlier parts are dated in between."""
    waits = {"brief": "", "days": "perl -e 'sleep 300000';"}
    tests = {name: {"before": f"{wait} date >made; date +%s", "args": ["write=log,7"]} for name, wait in waits.items()}
    ran = run_list(tests, image=str(image_of("date", "perl", "stat")), after="stat -c %Y made log; date +%s")
    assert ran.code == 0, ran
    for name in tests:
        times = list(map(int, ran.files[f"{name}/stdout.log"].split()))
        assert len(times) == 4 and times == sorted(set(times)) and times[-1] - times[0] < 60, ran


@pytest.mark.parametrize("evidence", [{"logs": ["sum"]}, {"expect": {"sum": "old"}}])
def test_a_link_is_evidence_just_where_it_is_for_a_command(evidence, tine, run_list):
    scripts = {"old": "ln -s old sum", "chain": "ln -s old a; ln -s a sum", "new": "printf 7 >a; ln -s a sum",
               "far": "printf 7 >/tmp/a; ln -s /tmp/a sum", "error": "printf 7 >sum; ln -sf old_error stderr.log"}
    tests = {f"{part}_{name}": {part: script} for part in ("command", "before", "after") for name, script in scripts.items()}
    tests |= {"bench_new": {"args": ["write=a,7"], "after": "ln -s a sum"}, "early_new": {"before": "ln -s a sum", "args": ["write=a,7"]},
              "late_new": {"before": "ln -s old sum", "after": "printf 7 >old"},
              "moved_old": {"before": "printf 7 >a; ln -s a sum", "after": "ln -sf old sum"},
              "broken_old": {"before": "printf 7 >a; ln -s a sum", "after": "rm a"}}
    ran = run_list(tests, **evidence)
    assert verdicts(tine, ran.result["run"]) == {name: "failed" if name.endswith(("old", "chain")) else "passed" for name in tests}, ran


def test_a_write_through_a_link_reaches_its_file_or_fails_by_name(tine, run_list):
    made = "printf 1 >real; "
    writes = {"args": ["write=link,2"], "after": "cat real link; [ -L link ]"}
    passing = {"near": writes | {"before": made + "ln -s real link"}, "absolute": writes | {"before": made + "ln -s $PWD/real link"},
               "chain": writes | {"before": made + "mkdir d; ln -s ../real d/a; ln -s d/a link"},
               "input": writes | {"before": "ln -s real link", "files": {"real": "old"}},
               "back": {"before": made + "ln -s real link", "args": ["write=real,2", "show=link"], "after": "cat link"},
               "after": {"before": "printf 2 >/tmp/a; ln -s /tmp/a link", "args": ["show=link"],
                         "after": ": >link; echo 2 >>link; cat /tmp/a"},
               "hard_read": {"before": "printf 2 >real; ln real link", "args": ["show=link"], "after": "cat real"}}
    failing = {"unseen": writes | {"before": "ln -s old link"}, "hard": writes | {"before": made + "ln real link"},
               "hard_after": {"before": made + "ln real link", "after": "echo 2 >link"}}
    ran = run_list(passing | failing)
    told = by_name(tine, ran.result["run"])
    for name in passing:
        assert told[name]["verdict"] == "passed" and b"".join(ran.files[f"{name}/stdout.log"].split()) == b"22", (name, ran)
    assert told["unseen"]["reason"].startswith("the bench wrote link or the file that it is a link to")
    assert all("/link, which `before` left with a hard link" in told[name]["reason"] for name in ("hard", "hard_after"))
