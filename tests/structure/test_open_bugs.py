"""The page of each open bug names a test that is expected to fail because of that bug."""

import re

import pytest

from harness.build import REPO

# It was seen once, and no try has repeated it. Its page says so.
CANNOT_BE_SHOWN = {"H191"}


def faults_of(bug, page, tests):
    """`tests` has the text of each file of tests, by its name."""
    named = set(re.findall(r"\btest_\w+", page))
    existing = set(tests) | {name for text in tests.values() for name in re.findall(r"^def (test_\w+)", text, re.MULTILINE)}
    faults = [f"{bug}: there is no {name}" for name in sorted(named - existing)]
    mark = re.compile(rf'xfail\([^"]*"{bug}\b')
    if bug not in CANNOT_BE_SHOWN and not any(mark.search(tests.get(name, "")) for name in named):
        faults.append(f'{bug}: its page names no file that has an xfail whose reason begins with "{bug}"')
    return faults


def test_each_open_bug_has_a_test_that_is_expected_to_fail():
    tests = {}
    for file in (REPO / "tests").rglob("test_*.py"):
        tests[file.stem] = tests.get(file.stem, "") + file.read_text()
    pages = {file.name.split("-")[0]: file.read_text() for file in (REPO / "journal/bugs").glob("*-*.md")}
    assert len(pages) > 100
    open_bugs = {bug: page for bug, page in pages.items() if "**Known issue:**" in page}
    assert [fault for bug, page in open_bugs.items() for fault in faults_of(bug, page, tests)] == []


@pytest.mark.parametrize(
    ("page", "count"),
    [("test_marked.py::test_a", 0), ("none", 1), ("test_plain.py", 1), ("test_other.py", 1), ("test_marked.py::test_gone", 1)],
)
def test_a_page_without_one_is_found(page, count):
    marked = '@pytest.mark.xfail(strict=True, reason="{}: why")\ndef test_a(): assert False\n'
    tests = {"test_marked": marked.format("B1"), "test_other": marked.format("B10"), "test_plain": '"""B1"""\ndef test_b(): pass\n'}
    assert len(faults_of("B1", page, tests)) == count
