"""Runs docs/debugging.md as it is written."""

import re
import subprocess

from harness.build import BUILD, REPO
from harness.command import TIMEOUT_S

END = "<end of command>"


def commands_and_outputs():
    """In a console block a command starts with "$ ", and goes on after a backslash. The rest is what it prints."""
    for block in re.findall(r"^```console\n(.*?)^```", (REPO / "docs/debugging.md").read_text(), re.M | re.S):
        yield from re.findall(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", block, re.M)


def test_the_walkthrough_gets_from_the_failure_to_the_faulty_line(tine):
    folder = tine.new_folder()
    (folder / "examples").symlink_to(REPO / "examples")
    steps = list(commands_and_outputs())
    script = "exec 2>&1\n" + "".join(f"{command}\necho '{END}'\n" for command, _ in steps)
    env = tine.env | {"PATH": f"{BUILD / 'bin'}:{tine.env['PATH']}", "HOME": str(folder)}
    done = subprocess.run(["bash", "-c", script], cwd=folder, env=env, capture_output=True, text=True, timeout=TIMEOUT_S)

    assert len(steps) > 4
    for (command, shown), printed in zip(steps, done.stdout.split(END + "\n")[:-1], strict=True):
        # "..." stands for anything.
        pattern = ".*".join(re.escape(part.strip()) for part in shown.split("..."))
        assert re.fullmatch(pattern, printed.strip(), re.S), f"$ {command}\n{printed}"
