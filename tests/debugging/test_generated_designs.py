"""`peek`, `blame`, `wave` and `diff` of random designs equal a native build's own waveform, in any order of asking.

TINE_DESIGN_SEEDS=FIRST:END tries other designs, and `-rP` shows how many signals were refused.
"""

import functools
import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.designs import BENCH, LAST_TIME, Design
from harness.looking import SavedTest
from harness.verilated import verilate_text
from harness.waves import between, read_wave, until

SEEDS = range(*map(int, os.environ.get("TINE_DESIGN_SEEDS", "0:4").split(":")))
BUILDS = [[], ["--trace"], ["--flatten"], ["--trace-fst", "--trace-structs"], ["-fno-inline"], ["--public-flat-rw"],
          ["--trace", "--trace-structs", "--flatten"], ["-O0"]]
ALL_SIZES = ["--trace-max-width", "4096"]


def native_wave(design, disturbed, folder):
    program = verilate_text({"tb.sv": design.text, "main.cpp": BENCH}, "--trace", *ALL_SIZES, "-DNATIVE", "-CFLAGS", "-DNATIVE",
                            compiler="clang++-19")
    subprocess.run([program, str(disturbed)], cwd=folder, check=True)
    wave = {name: changes for name, changes in read_wave(folder / "native.vcd").items() if name.startswith("tb.")}
    places = {f"tb.{place}": wave.pop(f"tb.place{i}") for i, place in enumerate(design.places)}
    return wave | places


def first_difference(one, other):
    return min((time for time, _ in set(one) ^ set(other)), default=LAST_TIME + 1)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_answer_is_as_in_the_native_waveform(tine, tmp_path, seed):
    design, dice, flags = Design(seed), random.Random(seed), BUILDS[seed % len(BUILDS)]
    disturbed = dice.randrange(5, LAST_TIME - 30, 10)
    native, other_native = native_wave(design, -1, tmp_path), native_wave(design, disturbed, tmp_path)
    program = verilate_text({"tb.sv": design.text, "main.cpp": BENCH}, *flags, *ALL_SIZES)
    test, other = SavedTest(tine, program, "-1"), SavedTest(tine, program, str(disturbed))
    refused, wrong = {}, []

    def expect(question, answer, truth):
        if answer != truth:
            wrong.append((question, answer, truth))

    def ask(command, name, time):
        outcome = test(command, "--time", time, name, *["--json"] * (command == "blame"))
        *earlier, (changed, value) = until(native[name], time)
        if outcome.code == 2:
            refused[name] = outcome.stderr
        elif command == "peek":
            expect((command, name, time), int(outcome.stdout, 0), value)
        else:
            blamed = json.loads(outcome.stdout)
            expect((command, name, time), (blamed["time"], blamed["old"] and int(blamed["old"], 0), int(blamed["new"], 0)),
                   (changed, earlier[-1][1] if earlier else None, value))

    def wave(first, last):
        written = test.wave("--from", first, "--to", last)
        for name in written.keys() & native.keys():
            expect(("wave", name, first, last), written[name], between(native[name], first, last))

    def diff(first):
        differences = {name: first_difference(between(native[name], first, LAST_TIME), between(other_native[name], first, LAST_TIME))
                       for name in test.wave().keys() & native.keys()}
        time, parting = min(differences.values()), json.loads(test("diff", other.run, "--from", first, "--json").stdout)
        expect(("diff", first), (parting["time"], native.keys() & parting["signals"]),
               (time, {name for name in differences if differences[name] == time}))

    signals = [name for name in native if not name.split(".")[-1].startswith("N")]
    questions = [functools.partial(ask, command, name, dice.randrange(LAST_TIME + 10)) for name in signals for command in ("peek", "blame")]
    questions += [functools.partial(wave, *times) for times in ((0, LAST_TIME), sorted(dice.sample(range(LAST_TIME), 2)))]
    questions += [functools.partial(diff, first) for first in (0, disturbed + 20)]
    dice.shuffle(questions)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda question: question(), questions))

    print(f"seed {seed} {flags}: refused {len(refused)} of {len(signals)}")
    assert wrong == []
    # A plain build has no wires, and later Verilators keep its forces where only tracing reads them.
    is_traced = any(flag.startswith("--trace") for flag in flags)
    hidden = design.forced if b"__VforceVec" in program.read_bytes() else []
    needed = [f"tb.{place}" for place in ["interrupt", *design.places] if place.split("[")[0] not in hidden]
    assert {name: why for name, why in refused.items() if name in needed or (is_traced and "name one of its parts" not in why)} == {}
