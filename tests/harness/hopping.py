"""Runs whose tasks keep taking checkpoints, and going on from them in other processes. See src/execute/task/testing/hopping.cc."""

from pathlib import Path

from harness.build import BUILD

HOPPING_TINE = BUILD / "bin/tine-hopping"


class Hops:
    """The folder through which the tasks of one run move."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self._log = folder / "log"
        self._log.touch()
        self.env = {"TINE_HOPS": str(folder)}

    def count(self, word: str) -> int:
        """How often a checkpoint was "taken", a task "resumed", or resumed "elsewhere" than on its last node."""
        return self._log.read_text().split().count(word)
