"""Running `tine`, and what comes back."""

import dataclasses
import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
from pathlib import Path

from harness.build import TINE
from harness.processes import descendants, send_signal

TIMEOUT_S = int(os.environ.get("TINE_TEST_TIMEOUT_S", 300))  # Only turns a hang into a failure.
RECEIPT = ".tine-out"


def files_in(folder: Path) -> dict[str, bytes]:
    """Those of an --out folder but for its receipt, by their names within it."""
    files = (file for file in sorted(folder.rglob("*")) if file.is_file() and file != folder / RECEIPT)
    return {str(file.relative_to(folder)): file.read_bytes() for file in files}


@dataclasses.dataclass(repr=False)
class Outcome:
    command: str
    code: int
    stdout: str  # Bytes that are not UTF-8 are kept, as surrogates.
    stderr: str
    result: dict | None  # What --result wrote.
    files: dict[str, bytes]  # What --out wrote, by relative name.

    def __repr__(self):
        return (
            f"$ {self.command}\nexit code {self.code}\nstdout: {self.stdout[-2000:]}\nstderr: {self.stderr[-2000:]}\n"
            f"result: {self.result}\nfiles: {list(self.files)[:20]}"
        )

    @property
    def answer(self):
        """All that must be the same on every run. The output hash stands for stderr, which has Tine's messages too."""
        assert self.result is not None, f"no result from\n{self}"
        fields = ("status", "exit_code", "output_hash", "steps", "steps_hash", "conflict", "failure")
        return {"code": self.code, "stdout": self.stdout, "files": self.files} | {f: self.result.get(f) for f in fields}


class Running:
    """A `tine` command that has been started, in a session of its own."""

    def __init__(self, argv, folder, stdin, keep_stdout=True, **popen):
        self._command = shlex.join(argv)
        self._folder = folder
        is_piped = stdin == subprocess.PIPE
        (folder / "stdin").write_bytes(b"" if is_piped else stdin.encode() if isinstance(stdin, str) else stdin)
        # Files rather than pipes: a node that outlives the command may hold them open.
        with open(folder / "stdin") as i, open(folder / "stdout", "w") as o, open(folder / "stderr", "w") as e:
            stdout = o if keep_stdout else subprocess.DEVNULL
            stdin = stdin if is_piped else i
            self.process = subprocess.Popen(argv, stdin=stdin, stdout=stdout, stderr=e, start_new_session=True, **popen)
        self.pid = self.process.pid

    def text_so_far(self, stream="stdout"):
        return (self._folder / stream).read_bytes().decode(errors="surrogateescape")

    def run_id(self):
        """Of the run that this `tine run` submitted. None until the cluster has accepted it."""
        announced = re.search(r"^tine: run ([0-9a-f]+)$", self.text_so_far("stderr"), re.MULTILINE)
        return announced and announced[1]

    def kill(self):
        if self.process.poll() is None:
            for pid in [self.pid, *descendants(self.pid)]:
                send_signal(pid, signal.SIGKILL)
            self.process.wait()

    def wait(self, timeout_s=TIMEOUT_S):
        try:
            self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            self.kill()
            raise AssertionError(f"still running after {timeout_s} s:\n{self._outcome()}") from None
        return self._outcome()

    def _outcome(self):
        result, out = self._folder / "result.json", self._folder / "out"
        return Outcome(
            command=self._command,
            code=self.process.returncode,
            stdout=self.text_so_far("stdout"),
            stderr=self.text_so_far("stderr"),
            result=json.loads(result.read_text()) if result.exists() and result.stat().st_size else None,
            files=files_in(out),
        )


class Tine:
    """The `tine` command with a TINE_HOME of its own, inside `folder`.

        tine("ls", "--json").stdout
        tine.run("--slots", 2, program, "--", "argument").result["status"]

    Every method takes `stdin`, `keep_stdout`, `env` (additions) and the other keywords of subprocess.Popen. `run` and
    `wait` add --result and --out, for Outcome.result and Outcome.files. Leaving a `with` block ends what is running.
    """

    def __init__(self, folder, executable=TINE):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.home = self.folder / "home"
        self.env = {k: v for k, v in os.environ.items() if k != "TINE_CLUSTER"} | {"TINE_HOME": str(self.home)}
        self._executable = executable
        self._started = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for running in self._started:
            running.kill()

    def new_folder(self):
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        folder.chmod(0o755)
        return folder

    def start(self, *arguments, collect=False, stdin=b"", env=None, **popen):
        """Starts a command and returns a Running. `collect` adds --result and --out."""
        folder = self.new_folder()
        if "user" in popen:
            os.chown(folder, popen["user"], -1)
        if collect:
            arguments = (arguments[0], "--result", folder / "result.json", "--out", folder / "out", *arguments[1:])
        argv = [str(argument) for argument in (self._executable, *arguments)]
        self._started.append(Running(argv, folder, stdin, env=self.env | (env or {}), **popen))
        return self._started[-1]

    def __call__(self, *arguments, timeout_s=TIMEOUT_S, **options):
        return self.start(*arguments, **options).wait(timeout_s)

    def check(self, *arguments, **options):
        """Runs a command that must succeed, and returns its stdout."""
        outcome = self(*arguments, **options)
        assert outcome.code == 0, outcome
        return outcome.stdout

    def start_run(self, *arguments, **options):
        return self.start("run", *arguments, collect=True, **options)

    def run(self, *arguments, **options):
        return self("run", *arguments, collect=True, **options)

    def submit(self, *arguments, **options):
        """Returns the run's id."""
        return self.check("submit", *arguments, **options).strip()

    def wait(self, run, *arguments, **options):
        return self("wait", run, *arguments, collect=True, **options)

    def steps(self, run):
        return [json.loads(line) for line in self.check("steps", run, "--json").splitlines()]
