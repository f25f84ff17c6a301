"""Runs docs/debugging.md and docs/gdb.md as they are written."""

import os
import re
import signal
import subprocess

from harness.browser import Browser
from harness.build import BUILD, REPO
from harness.command import TIMEOUT_S
from harness.processes import wait_until

END = "<end of command>"
PAGE = REPO / "docs/debugging.md"
FIELDS = {"Find signals": "#wave input[placeholder='Find signals']"}


def commands_and_outputs(page=PAGE):
    """In a console block a command starts with "$ ", and goes on after a backslash. The rest is what it prints."""
    for block in re.findall(r"^```console\n(.*?)^```", page.read_text(), re.M | re.S):
        yield from re.findall(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", block, re.M)


def pattern_of(shown):
    """In it, "..." stands for anything."""
    return ".*".join(re.escape(part.strip()) for part in shown.split("..."))


def follow_table(browser):
    rows = re.findall(r"^\| (Click|Type) `(.*?)`(?: into \*\*(.*)\*\*)? \| (.*) \|$", PAGE.read_text(), re.M)
    assert len(rows) == len(re.findall(r"^\| ", PAGE.read_text(), re.M)) - 1
    for verb, text, field, shown in rows:
        browser.click(text) if verb == "Click" else browser.enter(FIELDS[field], text)
        for piece in re.findall("`(.*?)`", shown):
            wait_until(lambda: re.search(pattern_of(piece), " ".join(browser.texts("main")[0].split())), f"the page shows {piece}")


def test_the_walkthrough_gets_from_the_failure_to_the_faulty_line(tine):
    folder = tine.new_folder()
    (folder / "examples").symlink_to(REPO / "examples")
    steps = list(commands_and_outputs())
    script = "exec 2>&1\n" + "".join(f"{command}\necho '{END}'\n" for command, _ in steps)
    opener, dashboard, log = folder / "opener", folder / "dashboard", folder / "log"
    opener.write_text(f"echo $PPID >{dashboard}.part && mv {dashboard}.part {dashboard}")
    env = tine.env | {"PATH": f"{BUILD / 'bin'}:{tine.env['PATH']}", "HOME": str(folder), "BROWSER": f"sh {opener}"}
    with log.open("w") as output, subprocess.Popen(["bash", "-c", script], cwd=folder, env=env, stdout=output, process_group=0) as shell:
        try:
            wait_until(lambda: dashboard.exists() or shell.poll() is not None, "the browser is opened", TIMEOUT_S)
            assert dashboard.exists(), log.read_text()
            with Browser(tine.new_folder()) as browser:
                browser.open(re.search("^http://.*", log.read_text(), re.M)[0])
                follow_table(browser)
            os.kill(int(dashboard.read_text()), signal.SIGINT)
            shell.wait(TIMEOUT_S)
        finally:
            if shell.poll() is None:
                os.killpg(shell.pid, signal.SIGKILL)

    assert len(steps) > 4
    for (command, shown), printed in zip(steps, log.read_text().split(END + "\n")[:-1], strict=True):
        assert re.fullmatch(pattern_of(shown), printed.strip(), re.S), f"$ {command}\n{printed}"


def test_the_sessions_in_gdbs_page_go_as_shown(tine):
    folder = tine.new_folder()
    (folder / "examples").symlink_to(REPO / "examples")
    steps = list(commands_and_outputs(REPO / "docs/gdb.md"))
    typed = re.compile(r"(?<=^\(gdb\) ).*\n", re.M)
    script = "".join(f"{{ {command}; }} << 'EOF'\n{''.join(typed.findall(shown))}EOF\necho '{END}'\n" for command, shown in steps)
    env = tine.env | {"PATH": f"{BUILD / 'bin'}:{tine.env['PATH']}", "HOME": str(folder)}
    done = subprocess.run(["bash", "-c", "exec 2>&1\n" + script], cwd=folder, env=env, capture_output=True, text=True, timeout=TIMEOUT_S)

    assert len(typed.findall("".join(shown for _, shown in steps))) > 8
    for (command, shown), printed in zip(steps, done.stdout.split(END + "\n")[:-1], strict=True):
        assert re.fullmatch(pattern_of(typed.sub("", shown)), printed.strip(), re.S), f"$ {command}\n{printed}"
