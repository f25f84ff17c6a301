"""A program in tests/programs, and what its header says must come of it. See tests/programs/README.md."""

import codecs
import dataclasses
import re
import shlex
from pathlib import Path

from harness.build import compile_program, precompiled_header_flags

FOLDER = Path(__file__).resolve().parents[1] / "programs"
SEED = 20260101

_KEYS = "flags arguments each input live stdin logged stdout stdout_like stderr_like file file_like steps conflict"
_KEYS += " failure exit_code"
_EXIT_CODES = {"ok": 0, "failed": 1, "conflict": 3}


def _unescape(text):
    return codecs.decode(text, "unicode_escape").encode("latin-1")


def _named(lines):
    return dict(line.split("=", 1) for line in lines)


@dataclasses.dataclass
class Case:
    """One program with one list of arguments."""

    source: Path
    header: dict[str, list[str]]
    each: str | None

    @property
    def name(self):
        return f"{self.source.parent.name}/{self.source.stem}" + (f"/{self.each}" if self.each else "")

    @property
    def is_logged(self):
        return bool(self.header["logged"])

    def compile(self):
        return compile_program(self.source, *(" ".join(self.header["flags"]).split() or precompiled_header_flags()))

    def start(self, tine, program, *flags, log_of=None, **options):
        """Starts a run. Given `log_of`, an earlier Outcome, it reruns that one's log in a world that has changed."""
        flags = [*flags, *(["--input-log", log_of.result["run"]] if log_of else ["--seed", SEED])]
        for kind in ["input"] if log_of else ["input", "live"]:
            for name, contents in _named(self.header[kind]).items():
                path = tine.new_folder() / name
                path.write_bytes(_unescape(contents))
                flags += [f"--{kind}", f"{name}={path}"]
        arguments = [self.each] if self.each else shlex.split(" ".join(self.header["arguments"]))
        stdin = b"something else" if log_of else _unescape("".join(self.header["stdin"]))
        return tine.start_run(*flags, program, "--", *arguments, stdin=stdin, **options)

    def check(self, outcome, steps):
        """Asserts all that the header says."""
        status = "conflict" if self.header["conflict"] else "failed" if self.header["failure"] else "ok"
        assert outcome.result and outcome.result["status"] == status, outcome
        assert outcome.code == _EXIT_CODES[status], outcome
        self._check_text(outcome)
        self._check_files(outcome.files)
        self._check_conflict(outcome)
        self._check_failure(outcome.result)
        assert [step["step"] for step in steps] == list(range(1, outcome.result["steps"] + 1))
        for tasks in self.header["steps"]:
            assert [step["task"] for step in steps] == tasks.split()

    def _check_text(self, outcome):
        if self.header["stdout_like"]:
            assert re.fullmatch(self.header["stdout_like"][0], outcome.stdout), outcome
        else:
            assert outcome.stdout == "".join(line + "\n" for line in self.header["stdout"])
        for pattern in self.header["stderr_like"]:
            assert re.search(pattern, outcome.stderr), outcome

    def _check_files(self, files):
        exact, patterns = _named(self.header["file"]), _named(self.header["file_like"])
        assert len(files) == len(exact) + len(patterns), list(files)
        for name, contents in exact.items():
            assert files[name] == _unescape(contents)
        for name, contents in patterns.items():
            assert any(re.fullmatch(name, f) and re.fullmatch(contents.encode(), files[f]) for f in files), name

    def _check_conflict(self, outcome):
        report = outcome.result["conflict"]
        assert bool(report) == bool(self.header["conflict"])
        for field, value in _named(" ".join(self.header["conflict"]).split()).items():
            assert report[field].removesuffix("+0") == (outcome.stdout.strip() if value == "stdout" else value), report
        assert not report or ("file" in report) != ("address" in report)

    def _check_failure(self, result):
        assert bool(result["failure"]) == bool(self.header["failure"])
        for pattern in self.header["failure"]:
            assert result["failure"]["task"] == "0"
            assert re.search(pattern.replace("{each}", str(self.each)), result["failure"]["reason"])
        for exit_code in self.header["exit_code"] or ["0"] * (result["status"] == "ok"):
            assert result["exit_code"] == int(exit_code)


def _read_header(source):
    """The `// key: value` lines between the first bare `//` and the end of the opening comment."""
    header = {key: [] for key in _KEYS.split()}
    comment = source.read_text().partition("\n\n")[0]
    for line in comment.partition("\n//\n")[2].splitlines():
        key, _, value = line.removeprefix("// ").partition(":")
        header[key].append(value.removeprefix(" "))
    return header


def all_cases():
    cases = []
    for source in sorted(FOLDER.glob("*/*.cc")):
        header = _read_header(source)
        cases += [Case(source, header, each) for each in " ".join(header["each"]).split() or [None]]
    return cases
