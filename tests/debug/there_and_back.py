"""Runs in gdb, on a task of a program of tests/debugging/test_going_back.py. It prints "all is well", or what is not."""

import hashlib
import random
import struct
import tempfile
from pathlib import Path

import gdb

REGISTERS = ["rip", "rsp", "rbp", "rax", "rbx", "rcx", "rdx", "rsi", "rdi", *(f"r{n}" for n in range(8, 16)), "xmm0.uint128"]


def run(command: str) -> None:
    gdb.execute(command, to_string=True)


def value(expression: str) -> str:
    return str(gdb.parse_and_eval(expression))


def state() -> dict[str, str]:
    read = gdb.selected_inferior().read_memory
    memory = bytes(read(gdb.parse_and_eval("&cells"), 512)) + bytes(read(int(gdb.parse_and_eval("(long)$rsp")) - 4096, 4096 + 64))
    seen = {name: value(f"${name}") for name in REGISTERS}
    return seen | {"memory": hashlib.sha256(memory).hexdigest(), "ticks": value("(long)__tine_work_left")}


def steps_lead_back(count: int) -> None:
    states = [state()]
    for _ in range(count):
        run("reverse-stepi")
        states.append(state())
    for expected in reversed(states[:-1]):
        run("stepi")
        assert state() == expected, f"forward again at {state()}, not {expected}"


def all_memory() -> str:
    """As a core file has it, after its first segment, which is the notes."""
    with tempfile.TemporaryDirectory() as folder:
        run(f"gcore {folder}/core")
        core = Path(folder, "core").read_bytes()
    (table,) = struct.unpack_from("Q", core, 32)
    _, offset, _, _, size = struct.unpack_from("5Q", core, table)
    return hashlib.sha256(core[offset + size:]).hexdigest()


def top_of_stack() -> list[object]:
    """So much is known of a step back with no replay to there."""
    stack = gdb.selected_inferior().read_memory(int(gdb.parse_and_eval("(long)$rsp")) - 128, 128 + 64)
    return [bytes(stack), *(value(f"${name}") for name in REGISTERS)]


def steps_restore_all_memory(count: int) -> None:
    before = all_memory()
    tops = []
    for _ in range(count):
        tops.append(top_of_stack())
        run("reverse-stepi")
    for expected in reversed(tops):
        run("stepi")
        assert top_of_stack() == expected, f"forward again at {top_of_stack()}, not {expected}"
    assert all_memory() == before, f"memory differs after {count} steps back and forward"


def stops_come_in_reverse(command: str, count: int, chance: random.Random) -> None:
    """A reverse watchpoint stops one instruction before a forward one does."""
    run(command)
    stop = gdb.breakpoints()[-1]
    states: list[dict[str, str]] = []
    while len(states) < count:
        run("continue")
        if gdb.selected_frame().name() == "Finish":
            break
        states.append(state())
    if command.startswith("break") and len(states) == count:
        states.pop()
    for expected in reversed(states):
        run("reverse-continue")
        stop.enabled = False
        if command.startswith("watch"):
            run("stepi")
        assert state() == expected, f"after {command}: back at {state()}, not {expected}"
        if chance.random() < 0.3:
            steps_lead_back(chance.randrange(1, 60))
        if command.startswith("watch"):
            run("reverse-stepi")
        stop.enabled = True
    stop.delete()


def check(seed: int) -> None:
    chance = random.Random(seed)
    run("set suppress-cli-notifications on")
    run("break Finish")
    for _ in range(2):
        run("tbreak Milestone")
        run("continue")
        steps_lead_back(chance.randrange(1, 150))
        steps_restore_all_memory(1 + (seed + 1) * 137 % 300)
        stops_come_in_reverse(f"watch cells[{chance.randrange(64)}]", chance.randrange(1, 5), chance)
        stops_come_in_reverse(f"break F{chance.randrange(4)}", chance.randrange(2, 5), chance)
    print("all is well")
