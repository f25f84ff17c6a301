"""Recording tests/replay/story.cc, after which its program and input are gone and its live file has changed."""

import random
import shutil

from harness.build import REPO, compile_program

STEPS = 22
INPUT = random.Random(1).randbytes(8 * 65536)


def record(tine, *flags, arguments=()):
    """Returns the run's Outcome."""
    folder = tine.new_folder()
    program = shutil.copy(compile_program(REPO / "tests/replay/story.cc"), folder)
    (folder / "data").write_bytes(INPUT)
    live = tine.new_folder() / "live"
    live.write_text("the live file, as it was")
    files = ["--input", f"data={folder / 'data'}", "--live", f"live={live}"]
    outcome = tine.run(*files, *flags, program, "--", *arguments)
    assert outcome.code == 0 and outcome.result["steps"] == STEPS, outcome
    shutil.rmtree(folder)
    live.write_text("changed since")
    return outcome


def peek(tine, run, step, place):
    return tine.check("peek", run, "--step", step, place, "--raw").encode(errors="surrogateescape")


def assert_replays(tine, run, *flags, steps=STEPS):
    outcome = tine("replay", run, *flags)
    assert outcome.code == 0 and f"all {steps} steps match" in outcome.stderr, outcome
