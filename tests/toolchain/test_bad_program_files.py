"""A file that is not a whole Tine program gets a one-line error and exit code 2, and leaves no run behind."""

import json
import random
from pathlib import Path

import pytest


@pytest.fixture
def program(compile_program):
    return compile_program("int main() {}").read_bytes()


@pytest.fixture
def assert_rejected(tine, tmp_path):
    def check(contents):
        path = tmp_path / "damaged"
        path.write_bytes(contents)
        outcome = tine("run", path)
        assert outcome.code == 2 and outcome.stdout == "" and len(outcome.stderr.splitlines()) == 1, outcome
        assert "damaged" in outcome.stderr

    yield check
    assert json.loads(tine.check("ls", "--json")) == []


def test_foreign_files(assert_rejected):
    noise = random.Random(0).randbytes(100000)
    for contents in [b"", b"#!/bin/sh\n", b"\x7fELF", noise, Path("/bin/true").read_bytes()]:
        assert_rejected(contents)


def test_cut_or_extended(program, assert_rejected):
    for size in [1, 63, 64, 200, 4096, len(program) // 2, len(program) - 64, len(program) - 1]:
        assert_rejected(program[:size])
    assert_rejected(program + b"\0")


def test_one_changed_byte_anywhere(program, assert_rejected):
    chance = random.Random(0)
    headers, section_table = range(300), range(len(program) - 2000, len(program))
    for offset in [*range(0, 64, 2), *chance.sample(headers, 20), *chance.sample(section_table, 30)]:
        assert_rejected(program[:offset] + bytes([program[offset] ^ 0xFF]) + program[offset + 1 :])
    for offset in chance.sample(range(len(program)), 20):
        assert_rejected(program[:offset] + bytes([program[offset] ^ 1]) + program[offset + 1 :])
