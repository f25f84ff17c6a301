"""For gdb to source: moves through a program of harness/seeded_program.py as a seed says, and prints what it sees at each stop."""

import random
from typing import Iterator

import gdb

SOURCES = ("program.c", "loaded.c")


def frames() -> Iterator["gdb.Frame"]:
    frame = gdb.newest_frame()
    while frame is not None:
        yield frame
        frame = frame.older()


def is_own(frame: "gdb.Frame") -> bool:
    source = frame.find_sal().symtab
    return source is not None and source.filename in SOURCES


def value_of(name: str) -> str:
    try:
        return str(gdb.parse_and_eval(name))
    except gdb.error:
        return "none yet"  # A thread gets a loaded library's variables when it first uses one.


def describe(frame: "gdb.Frame") -> str:
    if not is_own(frame):
        return "signal" if frame.type() == gdb.SIGTRAMP_FRAME else ""
    name, line = frame.name(), frame.find_sal().line
    names = ["loaded_count"] if name == "in_library" else []
    if name[1:].isdigit() and line > frame.function().line + 2:
        names = ["x", "a", "b", "half"]
    frame.select()
    return f"{name}:{line}" + "".join(f" {each}={value_of(each)}" for each in names)


def look(command: str) -> None:
    stack = [text for text in map(describe, frames()) if text]
    gdb.newest_frame().select()
    values = [f"{name}={gdb.parse_and_eval(name)}" for name in ("total", "watched", "depth", "signalled.x")]
    is_first = gdb.selected_thread().ptid[0] in gdb.selected_thread().ptid[1:]
    print("seen:", command, "main thread" if is_first else "other thread", *values, "|", " < ".join(stack))


def wander(seed: int, most_stops: int) -> None:
    draw = random.Random(seed)
    gdb.events.stop.connect(lambda event: isinstance(event, gdb.SignalEvent) and print("seen:", event.stop_signal))
    places = [f"f{number}" + draw.choice(["", " if x % 2"]) for number in draw.sample(range(7), 3)]
    places += ["main", "execl"]
    watch = gdb.Breakpoint("watched", gdb.BP_WATCHPOINT)
    for command in ("set breakpoint pending on", "handle SIGUSR1 " + draw.choice(["stop", "nostop noprint"]),
                    *(f"break {place}" for place in (*places, draw.choice(["in_library", "handler", "worker"])))):
        gdb.execute(command, to_string=True)
    for stop in range(most_stops + 3):
        if stop == most_stops:
            gdb.execute("delete")
            gdb.execute("handle SIGUSR1 nostop noprint")
        command = draw.choice(["continue", "next", "next", "step", "step", "step", "finish", "stepi"])
        frame = gdb.newest_frame()
        if watch.is_valid():  # Natively, gdb 13 loses one that is set during an exec.
            watch.enabled = "execl" not in (frame.name() or "")
        if not is_own(frame) or stop >= most_stops or (command == "finish" and frame.name() == "main"):
            command = "continue"
        gdb.execute(command, to_string=True)
        if gdb.selected_thread() is None:
            break
        if is_own(gdb.newest_frame()) or command == "continue":
            look(command)
    print("seen: the end,", gdb.parse_and_eval("$_exitcode"), gdb.parse_and_eval("$_exitsignal"))
