"""One test of a Verilated program, and the commands that look at it afterwards."""

import json
import re
from pathlib import Path
from typing import Any

from harness.listed import write_list
from harness.waves import Changes, read_wave


class SavedTest:
    def __init__(self, tine: Any, program: Path, *arguments: str, flags: tuple[Any, ...] = ()) -> None:
        outcome = tine.run("--slots", 2, "--seed", 1, *flags, "--tests", write_list(tine.new_folder(), {"t": list(arguments)}), program)
        assert outcome.result, outcome
        self.tine, self.run = tine, outcome.result["run"]

    def __call__(self, command: str, *arguments: Any) -> Any:
        return self.tine(command, self.run, "--task", "t", *arguments)

    def check(self, command: str, *arguments: Any) -> str:
        return str(self.tine.check(command, self.run, "--task", "t", *arguments))

    def refusal(self, command: str, *arguments: Any) -> str:
        outcome = self(command, *arguments)
        assert outcome.code == 2, outcome
        return str(outcome.stderr)

    def printed(self) -> dict[str, int]:
        """What it printed as NAME=HEX."""
        return {name: int(value, 16) for name, value in re.findall(r"(\S+)=([0-9a-f]+)\b", self.check("logs"))}

    def peek(self, time: int | None, place: str, *flags: str) -> int:
        return int(self.check("peek", *(["--end"] if time is None else ["--time", str(time)]), place, *flags), 0)

    def blame(self, time: int | None, place: str) -> Any:
        return json.loads(self.check("blame", *(["--end"] if time is None else ["--time", str(time)]), place, "--json"))

    def wave_file(self, *flags: Any) -> Path:
        path: Path = self.tine.new_folder() / "wave.vcd"
        self.check("wave", *flags, "-o", path)
        return path

    def wave(self, *flags: Any) -> dict[str, Changes]:
        return read_wave(self.wave_file(*flags))
