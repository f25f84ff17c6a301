"""A job whose boot and tests last until they are told to end."""

from pathlib import Path
from typing import Any

from harness.processes import wait_until

GATED_TESTS = Path(__file__).resolve().parents[1] / "faults/gated_tests.cc"


class GatedJob:
    """A run of gated_tests.cc."""

    def __init__(self, cluster: Any, program: Path, tests: int, gate: int = 1, mebibytes: int = 0, flags: tuple[Any, ...] = ()):
        self.cluster = cluster
        self._gate = cluster.folder / f"gate{len(list(cluster.folder.glob('gate*')))}"
        self._gate.write_text(str(gate))
        self._client = cluster.start_run(*flags, "--live", f"gate={self._gate}", program, "--", tests, mebibytes)
        self.run = wait_until(self._client.run_id, "the job is accepted")

    def open_gate(self, gate: int) -> None:
        with open(self._gate, "r+") as file:
            file.write(str(gate))

    def await_lead_other_than(self, nodes: list[str]) -> Any:
        wait_until(lambda: self.cluster.lead_of(self.run) not in nodes, "another node leads")
        return self.cluster.lead_of(self.run)

    def finish(self) -> None:
        """A replay uses no checkpoint, and compares every step and all output."""
        self.open_gate(2)
        outcome = self._client.wait()
        assert outcome.code == 0, outcome
        self.cluster.check("replay", self.run)
