"""A command that is stopped in the middle of reading TINE_HOME."""

import contextlib
import sqlite3

import pytest

from harness.build import BUILD

HELLO = BUILD / "examples/hello"


@pytest.mark.xfail(reason="H189: a save waits for every reader", strict=True)
def test_a_run_is_saved_beside_a_reader_that_does_not_go_on(tine):
    tine.check("run", HELLO)
    with contextlib.closing(sqlite3.connect(tine.home / "vault/index.db", isolation_level=None)) as reader:
        reader.execute("begin")
        reader.execute("select * from sqlite_master").fetchall()
        tine.check("run", HELLO)
