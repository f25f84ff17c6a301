"""Saves runs with the build in TINE_BUILD, for every later build to open. See README.md."""

import json
import shutil
import struct
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.build import compile_program
from harness.command import Tine
from harness.contract_program import all_cases
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until
from harness.tools import CLIENT
from model.batch import INTERPRETER, Batch
from releases.frozen import FOLDER, Json, cluster_in_own_network, listing, observe

# Between them they have every kind of merge, reducer, file, logged value, failure and conflict, and all that the scan patches.
CONTRACT_PROGRAMS = """
    conflict/columns_that_cross conflict/cousins_conflict_where_their_parents_meet conflict/function_local_static
    conflict/on_the_heap_or_a_stack conflict/moving_a_mapping_writes_all_of_it conflict/parent_frees_what_a_child_frees
    failure/every_kind_fails_only_that_child failure/reason_says_what_happened failure/stack_is_eight_mebibytes
    files/outputs_can_be_written_every_way files/inputs_can_be_read_every_way files/tmp_is_inherited_and_never_merged
    files/root_remakes_its_childs_file files/reader_that_a_child_refilled_fails files/folders_can_be_walked_and_changed
    bookkeeping/childs_open_of_a_stream_comes_with_the_join bookkeeping/stores_where_a_stream_was_are_merged
    fork/closure_does_not_close_what_a_child_closed fork/nests_forty_deep heap/child_outgrows_its_share
    heap/long_zeroing_after_any_history heap/picks_that_collide_show_nothing join/large_interleaved_writes
    join/scattered_writes_of_every_kind join/zeros_are_writes_too leaks/instructions_that_read_the_host
    leaks/processor_identity leaks/undefined_flags leaks/wild_accesses leaks/marks_region leaks/own_code_and_library_data
    logged/clocks logged/live_files logged/standard_input net_change/stays_net_change_through_joins only/edges_are_exact
    reducers/every_operation_on_every_integer reducers/floating_point_adds_in_join_order reducers/nest
    reducers/conflict_with_a_siblings_plain_store spread/bulky_reductions spread/columns_over_several_rounds
    spread/conflict_among_irregular_sharers text/follows_the_parents_redirection ticks/a_recursion_of_forks_is_a_failure
""".split()
MOST_CASES_OF_A_PROGRAM = 3


def globals_of(program: Path) -> str:
    """The start of its writable segments, as a PLACE."""
    image = program.read_bytes()
    (offset,), (count,) = struct.unpack_from("<Q", image, 32), struct.unpack_from("<H", image, 56)
    headers = [struct.unpack_from("<IIQQQQQQ", image, offset + 56 * i) for i in range(count)]
    address, size = max(((h[3], h[6]) for h in headers if h[0] == 1 and h[1] & 2), key=lambda segment: segment[1])
    return f"{address:#x}:{min(size, 1 << 20)}"


class Recorder:
    """Makes runs, and remembers where to peek in each."""

    def __init__(self, tine: Tine) -> None:
        self._tine = tine
        self._places: dict[str, str] = {}
        self._sampler = compile_program(FOLDER / "sampler.cc")
        self._data = tine.folder / "data"
        self._data.write_bytes(bytes(range(256)) * 600)

    def sampler(self, *flags: object) -> list[object]:
        return [*flags, "--input", f"data={self._data}", self._sampler, "--"]

    def sample(self, ending: str, *flags: object, padding: str = "") -> str:
        outcome = self._tine.run("--no-backtrace", "--name", ending, *self.sampler(*flags), ending, padding, stdin=b"typed\n")
        self._places[outcome.result["run"]] = globals_of(self._sampler)
        return str(outcome.result["run"])

    def add_samples(self) -> str:
        """Returns one that has a trail."""
        for ending in ("conflict", "file_conflict", "failure"):
            self.sample(ending)
        self.sample("hang", "--timeout", 8)
        self.sample("given_log", "--input-log", self.sample("ok", "--priority", 3))
        self.sample("large_job", *(f"--input=input{i}={self._data}" for i in range(70)), padding="x" * 5000)
        return self.sample("live", "--live", f"live={self._data}", "--trail", "4M")

    def add_lists(self) -> None:
        """Every verdict, files in packs, a shared boot, and a tool."""
        subject = compile_program(SUBJECT)
        verdicts = {
            "logs": ["append=sim.log,a line", "flood=2", "leave=open.log,unflushed", "places=data", "stack", "clock", "alarm"],
            "forks": ["fork=3,id", "child"],
            "errs": ["say=%Error: tb.sv:3: wrong"],
            "crashes": ["write=sim.log,last words", "crash"],
            "hangs": {"args": ["hang"], "max_ticks": 10_000_000},
            "late": {"args": ["hang=clock"], "timeout": 0.2},
        }
        solving = ["z3", "-in", ">(define-const x Int 6)(check-sat)", "<", "branch", ">(simplify (* x 7))", "<"]
        self._add_list("verdicts", subject, verdicts, files={"data": "data"})
        self._add_list("branched", compile_program(CLIENT), {"a": [], "b": []}, args=solving, branch_at="call")

    def add_commands(self) -> None:
        """Commands that pass and fail, and steps around a bench."""
        command, image = self._tine.folder / "command", self._tine.folder / "tools.img"
        subprocess.run(["clang++-19", "-std=c++20", "-O1", "-static", FOLDER / "command.cc", "-o", command], check=True)
        self._tine.check("image", "-o", image, command)
        commands = {
            "passes": {"command": [str(command), "sim.log", "0", "{seed}"], "seeds": 2},
            "fails": {"command": [str(command), "sim.log", "1"]},
        }
        self._add_list("commands", None, commands, image=image.name)
        steps = {"before": [str(command), "stimulus", "0"], "after": [str(command), "report", "0"]}
        self._add_list("steps", compile_program(SUBJECT), {"a": ["append=stimulus,read"], "b": ["crash"]}, image=image.name, **steps)

    def _add_list(self, name: str, program: Path | None, tests: Json, **top: object) -> None:
        listed = write_list(self._tine.folder, tests, **top)
        outcome = self._tine.run("--no-backtrace", "--name", name, "--night", "frozen", "--tests", listed, *filter(None, [program]))
        assert outcome.result["steps"] >= len(tests), outcome
        self._places[outcome.result["run"]] = globals_of(program) if program else ""

    def add_models(self, seeds: range) -> None:
        interpreter = compile_program(INTERPRETER)
        for seed in seeds:
            outcome = Batch(seed).start(self._tine, interpreter, "--name", f"model-{seed}", arguments=["scatter"] * (seed % 2)).wait()
            self._places[outcome.result["run"]] = globals_of(interpreter)

    def add_contract_programs(self) -> None:
        cases = [
            case
            for name in CONTRACT_PROGRAMS
            for case in [case for case in all_cases() if f"{case.name}/".startswith(f"{name}/")][:MOST_CASES_OF_A_PROGRAM]
        ]
        with ThreadPoolExecutor(8) as pool:
            programs = list(pool.map(lambda case: compile_program(case.source, *" ".join(case.header["flags"]).split(), "-g0"), cases))
        for case, program in zip(cases, programs):
            outcome = case.start(self._tine, program, "--no-backtrace", "--name", case.name).wait()
            self._places[outcome.result["run"]] = globals_of(program)

    def expect(self) -> Json:
        runs = listing(self._tine)
        with ThreadPoolExecutor(8) as pool:
            seen = list(pool.map(lambda run: observe(self._tine, run["run"], self._places[run["run"]]), runs))
        return {run["run"]: {"listed": run, "place": self._places[run["run"]], "seen": each} for run, each in zip(runs, seen)}


def freeze_home(scratch: Path, data: Path) -> Json:
    with Tine(scratch / "standalone") as tine:
        recorder = Recorder(tine)
        exported = recorder.add_samples()
        recorder.add_lists()
        recorder.add_commands()
        recorder.add_models(range(6))
        recorder.add_contract_programs()
        tine.check("export", exported, data / "export")
        shutil.copytree(tine.home, data / "home")
        return {"home": recorder.expect(), "export": exported}


def freeze_cluster(scratch: Path, data: Path) -> Json:
    with cluster_in_own_network(scratch / "c") as cluster:
        cluster.up(3, "--slots", 2, "--memory", "512M")
        cluster.check("cluster", "retain", "--bin-days", 0)
        recorder = Recorder(cluster)
        recorder.add_samples()
        recorder.add_lists()
        recorder.add_commands()
        recorder.add_models(range(6, 8))
        binned, purged = recorder.sample("binned"), recorder.sample("purged")
        runs = recorder.expect()
        del runs[purged]
        for run in (binned, purged):
            cluster.check("rm", run)
        cluster.check("bin", "purge", purged)

        unfinished = cluster.submit(*recorder.sampler(), "slow")
        wait_until(lambda: "5000" in cluster("logs", unfinished).stdout, "the slow job has shown what rests on its log")
        text = cluster.check("logs", unfinished)
        cluster.check("cluster", "down")
        shutil.copytree(cluster.dir, data / "cluster", ignore=shutil.ignore_patterns("log", "pid", "output"))
        return {"cluster": runs, "binned": binned, "purged": purged, "unfinished": {"run": unfinished, "stdout": text}}


def main(release: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        scratch, data, kept = Path(name), Path(name, "data"), FOLDER / release
        data.mkdir()
        kept.mkdir()
        expected = freeze_home(scratch, data) | freeze_cluster(scratch, data)
        (kept / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        pack = ["tar", "--sort=name", "-I", "zstd -19 --long=30 -T4", "-cf", str(kept / "data.tar.zst"), "-C", str(data), "."]
        subprocess.run(pack, check=True)


if __name__ == "__main__":
    main(sys.argv[1])
