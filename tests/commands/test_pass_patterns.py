"""A `pass` that is no evidence is refused, with a spelling that works; and lines end wherever a console ends them."""

import random
import re

import pytest

from harness.listed import verdicts, write_list

PRINTER = r"""
#include <cstdio>
int main(int, char** argv) { std::fputs(argv[1], stdout); }
"""
SOUND = [r"\[SOC-PASS\]", "PASS|OK", "(?i)y", "✓", "1", r"^\d+$", "PASS( again)?", "[Pp]ass", "seed [0-9a-fA-F]+ ok", r"a[\s\S]b"]
SOUND += ["成功", "[Уу]спех", "(?i)я", "✓|✔", r"^\s*PASS\s*$"]


@pytest.fixture(scope="module")
def printer(compile_program):
    return compile_program(PRINTER)


def judge(tine, printer, folder, texts, **top):
    ran = tine.run("--tests", write_list(folder, {name: [text] for name, text in texts.items()}, **top), printer)
    return verdicts(tine, ran.result["run"]) if ran.result else ran.stderr


def is_no_evidence(pattern):
    letters = {letter.lower() for letter in map(chr, range(128)) if letter.isalpha() and re.search(pattern, letter)}
    return bool(re.search(pattern, "")) or len(letters) > 1


@pytest.mark.parametrize("seed", range(3))
def test_pasted_text_is_refused_or_tells_a_pass_from_a_failure(tine, printer, tmp_path, seed):
    draw = random.Random(seed)
    forms = ["[{}]", "[SOC-{}]", "[  {}  ]", "{}|", "|{}", "| {} |", "{}||done", "({}|)", "[{}]|done", "it's [{}]|", "result {}"]
    for form in forms:
        good, bad = form.format(draw.choice(["PASS", "OK", "Success"])), form.format(draw.choice(["FAIL", "LOST"]))
        texts = {"good": good + "\n", "bad": f"log\n\n{bad}\n"}
        said = judge(tine, printer, tmp_path, texts, **{"pass": good})
        assert isinstance(said, str) == is_no_evidence(good), good
        if isinstance(said, str):
            said = judge(tine, printer, tmp_path, texts, **{"pass": re.findall(r"write pass = '([^']*)'", said)[-1]})
        assert said == {"good": "passed", "bad": "failed"}, good


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ("[SOC-PASS]", r"\[SOC-PASS\]"),
        ("^[OK]$", r"^\[OK\]$"),
        ("[100%]", r"\[100%\]"),
        ("test [0-9]+.*[PASS]", r"test [0-9]+.*\[PASS\]"),
        ("PASSED|", "PASSED"),
        ("(PASSED||OK|)", "(PASSED|OK)"),
        ("(PASSED)?", r"\(PASSED\)\?"),
        (".*", r"\.\*"),
    ],
)
def test_the_refusal_has_the_spelling_that_was_meant(tine, printer, tmp_path, written, meant):
    said = judge(tine, printer, tmp_path, {"one": ""}, **{"pass": written})
    assert "tests.toml:1: " in said and re.findall(r"write pass = '([^']*)'", said)[0] == meant


@pytest.mark.parametrize(
    ("good", "bad"), [("[УСПЕХ]", "[СБОЙ]"), ("[通过]", "[未通过]"), ("PASSED | ", "FAILED | "), (" | PASS", " | FAIL")]
)
def test_letters_of_any_script_and_blanks_are_no_evidence_either(tine, printer, tmp_path, good, bad):
    texts = {"good": good, "bad": bad}
    said = judge(tine, printer, tmp_path, texts, **{"pass": good})
    assert "a test that failed could pass" in said
    meant = re.findall(r"write pass = '([^']*)'", said)[0]
    assert judge(tine, printer, tmp_path, texts, **{"pass": meant}) == {"good": "passed", "bad": "failed"}


def test_expressions_that_are_evidence_are_taken(tine, printer, tmp_path):
    tests = {f"t{i}": {"args": ["nothing"], "pass": pattern} for i, pattern in enumerate(SOUND)}
    ran = tine.run("--tests", write_list(tmp_path, tests | {"none": {"args": [""], "pass": ""}}), printer)
    assert verdicts(tine, ran.result["run"]) == dict.fromkeys(tests, "failed") | {"none": "passed"}


@pytest.mark.parametrize("seed", range(2))
def test_lines_end_where_python_ends_them(tine, printer, tmp_path, seed):
    draw = random.Random(seed)
    lines, ends = ["DONE", "DONE", "not DONE", "FAILED: dma", "not FAILED: dma", "50%"], ["\n", "\r\n", "\n\r", "\r\r\n", "\r"]
    texts = {f"t{i}": "".join(draw.choice(lines) + draw.choice(ends) for _ in range(3)) for i in range(60)}
    passes = {name: "DONE" in text.splitlines() and "FAILED: dma" not in text.splitlines() for name, text in texts.items()}
    said = judge(tine, printer, tmp_path, texts, fail="^FAILED: dma$", **{"pass": "^DONE$"})
    assert said == {name: "passed" if does else "failed" for name, does in passes.items()}


def test_an_expression_that_needs_a_carriage_return_is_refused(tine, printer, tmp_path):
    assert "which no line has" in judge(tine, printer, tmp_path, {"one": ""}, fail=r"^\rFAILED")
