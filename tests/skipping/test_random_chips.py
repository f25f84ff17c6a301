"""A model that skips idle logic has the plain build's value in every signal, after every evaluation.

TINE_SKIPPING_SEEDS=FIRST:END tries other designs.
"""

import os
import re
import shutil
import struct
from pathlib import Path

import pytest
from random_chips import random_chip
from skipping_builds import PLAIN, VERILATORS, Model, call, library

from harness.build import COMPILER, REPO, shared_folder

SEEDS = range(*map(int, os.environ.get("TINE_SKIPPING_SEEDS", "0:2").split(":")))
BENCH = Path(__file__).with_name("random_bench.cpp")
STIMULI = range(3)
NEVER = 10**9


class Chip:
    """Its audit comes too late to matter, unless a test asks otherwise."""

    def __init__(self, verilator, seed):
        timing = seed % 2 == 1
        with shared_folder("random chip", verilator, random_chip(seed, timing), BENCH.read_text()) as folder:
            self.folder = folder
            flags = ["--vpi", "--assert", "--timing" if timing else "--savable"]
            flags += ["--output-split-cfuncs", "150"] if seed % 3 == 0 else []
            self.model = Model(verilator, folder, random_chip(seed, timing), *flags)

    def build(self, name, make):
        with shared_folder("random chip", self.folder, name):
            return self.folder / name if (self.folder / name).exists() else make(name)

    def plain(self, *defines):
        logic = self.build("plain.o", lambda name: self.model.compile("model.cpp", name, compiler=PLAIN))
        return self.build(f"plain{''.join(defines)}", lambda name: self.model.link(
            name, logic, self.model.compile(BENCH, f"{name}-bench.o", *defines, compiler=PLAIN), compiler=PLAIN))

    def logic(self, audit=NEVER):
        flags = ["-O1", "-fno-tine-marks", "-ftine-skip", f"-ftine-skip-audit={audit}"]
        return self.build(f"logic{audit}.o", lambda name: self.model.compile("model.cpp", name, *flags))

    def bench(self, *flags):
        return self.build(f"bench{''.join(flags)}.o", lambda name: self.model.compile(BENCH, name, *flags))


def first_difference(tine, program, plain, stimulus):
    """None, or the signals that first differ."""
    def texts(evaluation):
        outcome = tine.run(program, "--", stimulus, evaluation)
        assert outcome.code == 0, outcome
        return outcome.stdout.splitlines(), call(plain, stimulus, evaluation, cwd=tine.new_folder()).stdout.splitlines()

    own, expected = texts(-1)
    assert sum(line.startswith("evaluation") for line in expected) == 6300
    if own == expected:
        return None
    at = next(i for i, pair in enumerate(zip(own, expected)) if pair[0] != pair[1])
    evaluation = sum(line.startswith("evaluation") for line in expected[:at])
    own, expected = texts(evaluation)
    signals = [line for line in expected if line.startswith("TOP") and line not in own]
    return f"{program} {stimulus} {evaluation}: {signals or expected[at]}"


def exposes_everything(file):
    """Then all is compared, and no chunk has to wake another."""
    call("llvm-objcopy-19", "-O", "binary", "--only-section=.tine.exposed", file, f"{file}.exposed", cwd="/")
    return any(module_class == 0 for module_class, _, _ in struct.iter_unpack("<3Q", Path(f"{file}.exposed").read_bytes()))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("verilator", VERILATORS)
def test_every_signal_agrees_with_the_plain_build(tine, verilator, seed):
    chip = Chip(verilator, seed)
    program = chip.model.link("skipping", chip.logic(), chip.bench())
    assert "__tine_skip_unseen_code A" not in call("llvm-nm-19", "-P", program, cwd="/").stdout
    assert not exposes_everything(chip.logic()) and not exposes_everything(chip.bench())
    for stimulus in STIMULI:
        assert first_difference(tine, program, chip.plain(), stimulus) is None


@pytest.mark.parametrize("seed", [seed for seed in SEEDS if seed % 4 >= 2] or [2])
def test_scratch_arrays_agree_in_files_that_are_compiled_apart(tine, seed):
    """As Verilator's makefile compiles a large model. These seeds' designs have such arrays."""
    chip = Chip("verilator", seed)
    sources = sorted((chip.folder / "obj_dir").glob("*.cpp"))
    apart = [one for one in sources if "_sequent__" in one.read_text() and "Slow" not in one.name]
    (chip.folder / "rest.cpp").write_text("".join(f'#include "{one.name}"\n' for one in sources if one not in apart))
    flags = ["-O1", "-fno-tine-marks", "-ftine-skip", f"-ftine-skip-audit={NEVER}"]
    objects = [chip.model.compile(one, f"{one.stem}.o", *flags) for one in [*apart, chip.folder / "rest.cpp"]]
    assert len(apart) >= 2 and not any(map(exposes_everything, objects))
    program = chip.model.link("apart", *objects, chip.bench())
    for stimulus in STIMULI:
        assert first_difference(tine, program, chip.plain(), stimulus) is None


def test_a_bench_may_copy_a_whole_module(tine):
    chip = Chip("verilator", 0)
    program = chip.model.link("copying", chip.logic(), chip.bench("-DCOPIES"))
    assert first_difference(tine, program, chip.plain("-DCOPIES"), 0) is None


def test_another_compiler_may_build_the_bench(tine):
    chip = Chip("verilator", 0)
    chip.plain()
    program = chip.model.link("foreign", chip.logic(), chip.folder / "plain-bench.o")
    assert first_difference(tine, program, chip.plain(), 0) is None


@pytest.mark.parametrize("packing", ["ld -r -o mixed.a other/bench.o own/bench.o", "ar qcs mixed.a other/bench.o own/bench.o"])
def test_another_compilers_code_may_share_a_file_with_tines(tine, tmp_path, packing):
    chip = Chip("verilator", 0)
    chip.plain()
    for folder in ("other", "own"):
        (tmp_path / folder).mkdir()
    shutil.copy(chip.folder / "plain-bench.o", tmp_path / "other/bench.o")
    call(COMPILER, "-c", "-xc++", os.devnull, "-o", "own/bench.o", cwd=tmp_path)
    call(*packing.split(), cwd=tmp_path)
    inputs = [chip.logic(), "-Wl,--whole-archive", "mixed.a", "-Wl,--no-whole-archive", library("verilator", COMPILER)]
    notes = call(COMPILER, *inputs, "-o", "mixed", cwd=tmp_path).stderr
    assert first_difference(tine, tmp_path / "mixed", chip.plain(), 0) is None
    assert "did not compile all of mixed.a" in notes


def test_an_earlier_tines_code_may_share_a_file_with_this_ones(tmp_path):
    """It listed its functions, but not what they expose."""
    chip = Chip("verilator", 0)
    (tmp_path / "f.cc").write_text("int f() { return 1; }")
    text = call(COMPILER, "-g0", "-S", "f.cc", "-o", "-", cwd=tmp_path).stdout
    earlier, count = re.subn(r"(\.long\t\.Lfunc_end0-\.Lfunc_begin0\n)\t\.quad.*\n", r"\1", text)
    assert count == 1
    for assembly in (text, earlier):
        (tmp_path / "f.s").write_text(assembly)
        call(PLAIN, "-c", "f.s", cwd=tmp_path)
        inputs = [chip.logic(), chip.bench(), "f.o", "-Wl,-u,_Z1fv", library("verilator", COMPILER)]
        assert ("did not compile all of f.o" in call(COMPILER, *inputs, cwd=tmp_path).stderr) == (assembly == earlier)


# See planted.cpp.
PLANTED = {
    "setting up wakes nothing": "kSettingUpWakesNothing",
    "a call counts as pure": "kCallIsPure",
    "a changed memory wakes nothing": "kArrayIsUnchanged",
    "a memory is never exposed": "kMemoryIsUnused",
    "some readers are not woken": "kReadsAreMissing",
    "a chunk's first read does not wake it": "kFirstReadIsMissing",
    "exposed signals are not compared": "kNothingIsExposed",
}


def planted(chip, bug, audit):
    lie = chip.build(f"{PLANTED[bug]}.o", lambda name: chip.model.compile(
        BENCH.with_name("planted.cpp"), name, "-g0", f"-DBUG={PLANTED[bug]}", f"-I{REPO}/src"))
    return chip.model.link(f"{PLANTED[bug]}{audit}", chip.logic(audit), chip.bench(), lie,
                           "-Wl,--wrap=__tine_skip_run,--wrap=__tine_skip_wake_all")


@pytest.mark.parametrize("bug", PLANTED)
def test_the_comparison_catches_a_planted_bug(tine, bug):
    chip = Chip("verilator", 0)
    program = planted(chip, bug, NEVER)
    assert any(first_difference(tine, program, chip.plain(), stimulus) for stimulus in STIMULI)


def test_a_sound_model_passes_an_audit_of_every_evaluation(tine):
    chip = Chip("verilator", 0)
    assert first_difference(tine, chip.model.link("audited", chip.logic(1), chip.bench()), chip.plain(), 0) is None


@pytest.mark.parametrize("bug", ["a changed memory wakes nothing", "a call counts as pure", "some readers are not woken",
                                 "a chunk's first read does not wake it"])
def test_the_audit_aborts_the_job_at_a_planted_bug(tine, bug):
    outcome = tine.run(planted(Chip("verilator", 0), bug, 1), "--", 0, -1)
    assert outcome.result["status"] == "aborted" and "-fno-tine-skip" in outcome.stderr, outcome
