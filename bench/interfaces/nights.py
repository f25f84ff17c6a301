"""Nights of lists of bench.cc, of any size, and what each test's verdict must be."""

import dataclasses
from collections import Counter
from pathlib import Path
from typing import Any

from harness.build import compile_program
from harness.listed import write_list

SEEDS = 5  # Of each section.
FIRST_WAIVED_LINE = 100_000
NEW_LINE = 99_999


@dataclasses.dataclass(frozen=True)
class Size:
    nights: int = 2
    runs: int = 1  # In each night.
    tests: int = 300  # In each list.
    failures: int = 20  # In each list, besides the waived and the new.
    errors: int = 4  # Distinct, among those.
    waivers: int = 2  # Half of them name a section, and the others are for any test.
    files: int = 2  # That each test leaves.
    inputs: int = 2  # That the list names.
    log_bytes: int = 2000  # Of each test.
    points: int = 20  # Of coverage.


class Nights:
    """In each list the first section fails only on the last night. Then come the failures, the waived, and those that pass."""

    def __init__(self, size: Size, folder: Path) -> None:
        self.size, self.folder = size, folder
        self.program = compile_program(Path(__file__).with_name("bench.cc"))
        self.last = size.nights - 1
        self.sections = size.tests // SEEDS
        self._failing = range(1, 1 + size.failures // SEEDS)
        self._waived = range(self._failing.stop, self._failing.stop + min(size.waivers, self.sections // 5))
        (folder / "roms").mkdir()
        for number in range(size.inputs):
            (folder / f"roms/{number}.hex").write_text(f"{number:08x}\n")
        self.lists = {is_last: self._write_list(is_last) for is_last in (False, True)}

    def _error_line(self, section: int, is_last: bool) -> int | None:
        if section in self._waived:
            return FIRST_WAIVED_LINE + self._waiver_of(section)
        if section in self._failing:
            return 1 + section % self.size.errors
        return NEW_LINE if section == 0 and is_last else None

    def _waiver_of(self, section: int) -> int:
        return self._waived.index(section) * self.size.waivers // len(self._waived)

    def _write_list(self, is_last: bool) -> Path:
        size = self.size
        tests: dict[str, Any] = {}
        for section in range(self.sections):
            line = self._error_line(section, is_last)
            tests[f"t{section}"] = {"seeds": SEEDS, "args": [] if line is None else [str(line)]}
        users = {self._waiver_of(section): section for section in self._waived}
        waivers = [{"test": f"t{users.get(number, number % self.sections)}" if number % 2 else "*",
                    "error": rf"tb\.sv:{FIRST_WAIVED_LINE + number}: a load gave", "reason": f"BUG-{number}"}
                   for number in range(size.waivers)]
        arguments = ["{seed}", *map(str, (size.log_bytes, size.files, size.points))]
        listed = write_list(self.folder, tests, waivers, args=arguments, files={"roms": "roms"}, fail="MISMATCH", **{"pass": "TEST PASSED"})
        return listed.rename(self.folder / ("last.toml" if is_last else "earlier.toml"))

    def job(self, night: int, number: int) -> list[object]:
        """The words for `run` or `submit`."""
        return ["--name", f"job{number}", "--night", f"n{night}", "--label", f"commit={night:07x}",
                "--seed", 1 + night * self.size.runs + number, "--tests", self.lists[night == self.last], self.program]

    def verdicts(self) -> dict[str, str]:
        """On the last night."""
        def of(section: int) -> str:
            return "waived" if section in self._waived else "failed" if self._error_line(section, True) else "passed"

        return {f"t{section}-{seed}": of(section) for section in range(self.sections) for seed in range(1, SEEDS + 1)}

    def counts(self) -> Counter[str]:
        return Counter(self.verdicts().values())

    def error_count(self) -> int:
        return 1 + len({self._error_line(section, True) for section in self._failing})
