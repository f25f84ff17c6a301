"""Running `tine debug`, and naming the source lines that it should show."""

import contextlib
import os
import signal
from pathlib import Path

from harness.build import REPO
from harness.processes import descendants

SUBJECT = REPO / "tests/debug/subject.cc"


def line(comment, source=SUBJECT):
    """ "subject.cc:12", for the line that ends in that comment."""
    (number,) = (n for n, text in enumerate(source.read_text().splitlines(), 1) if text.endswith(f"// {comment}"))
    return f"{source.name}:{number}"


def start_gdb(tine, run, where, *commands, flags=(), **options):
    """`where` is a task's name or a step's number."""
    place = ("--step", where) if isinstance(where, int) else ("--task", where)
    script = [word for command in commands for word in ("-ex", command)]
    return tine.start("debug", run, *place, *flags, "--", "-nx", "-batch", *script, **options)


def gdb(tine, run, where, *commands, **options):
    """Returns what gdb and the task printed, stdout before stderr."""
    outcome = start_gdb(tine, run, where, *commands, **options).wait()
    assert outcome.code == 0 and "Python Exception" not in outcome.stderr, outcome
    return outcome.stdout + outcome.stderr


def interrupt(debugging):
    """As Ctrl-C does. gdb's neighbours, the sandboxes, come and go."""
    for pid in descendants(debugging.pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() == "gdb\n":
                return os.kill(pid, signal.SIGINT)
    raise AssertionError(f"gdb has ended: {debugging.wait()}")


def assert_in_order(text, *parts):
    rest = text
    for part in parts:
        assert part in rest, f"{part!r} is missing, or out of order, in:\n{text}"
        rest = rest.split(part, 1)[1]
