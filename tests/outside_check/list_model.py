"""What each test of a list of bench.cc must give, worked out without Tine. Only its readings of the clock are taken from its text."""

import dataclasses
import functools
import hashlib
import json
import random
import re
from pathlib import Path
from typing import Any

from model import HANGS, MASK, Expected, mix, sha  # type: ignore[attr-defined]  # mypy finds tests/model first.

FAILURES = {  # By the way in which a test goes wrong, what its reason must say.
    "abort": "abort",
    "error": "%Error: tb.sv:1",
    "mismatch": "MISMATCH",
    "silent": "no line matches",
    "exit": "status 3",
    "expect": "signature",
    "ticks": "max_ticks",
    "timeout": "timeout",
    "crash": "trap",
}
CLOCKED = ("clock", "both", "timeout")
LOGGING = (*CLOCKED, "solver")
ENDLESS = ("timeout", "ticks", "hang")
PASSES, HOT_WORDS, COLD_WORDS = 3000, 1 << 15, 1 << 18
BLOCK_S = 0.04  # About what a block takes.
TIMEOUT_S = 4


@dataclasses.dataclass(frozen=True)
class Test:
    name: str
    task: str
    way: str
    key: int
    blocks: int
    traits: str = ""

    @property
    def verdict(self) -> str:
        return "timeout" if self.way == "timeout" else "failed" if self.way in FAILURES else "passed"

    @property
    def listed_seed(self) -> int | None:
        """Of those whose signature the list expects."""
        return self.key % 1000 + 1 if self.way in ("plain", "expect") else None

    def stimulus(self) -> list[int]:
        return [mix(self.key + block) for block in range(self.blocks)]


def enriched(test: Test) -> Test:
    rng, chances = random.Random(test.key), {"chatty": 0.7, "eager": 0.7, "sparse": 0.3, "large": 0.25 * (test.way != "ticks")}
    traits = ",".join(trait for trait, chance in chances.items() if rng.random() < chance)
    way = "crash" if test.way in ("abort", "silent") else test.way
    return dataclasses.replace(test, name=test.name.replace(test.way, way), way=way, traits=traits)


def tests_of(job: dict[str, Any]) -> list[Test]:
    """One list in four logs nothing, so that it has the same answer whenever and wherever it runs. Another must pass.

    If `c` is 1, one test never ends; if 2, none does. In a list that is `rich`, tests have traits, and some crash.
    """
    salt, count, blocks, is_stuck = (job[key] for key in ("salt", "a", "b", "c"))
    rng, tests = random.Random(salt), []
    for index in range(count):
        sound = {0: ["plain"], 1: ["clock", "solver", "both"]}.get(salt % 4, ["plain", "both", *LOGGING])
        hangs = is_stuck == 2 or is_stuck and index == 1
        way = "hang" if hangs else rng.choice(sound if salt % 4 == 1 or rng.random() < 0.6 else list(FAILURES)[:-2])
        test = Test(f"{way}{index}", f"0.{index}", way, rng.getrandbits(40), rng.choice([2, blocks // 2, blocks, blocks]))
        test = enriched(test) if job.get("rich") else test
        tests.append(dataclasses.replace(test, name=f"{test.name}-{test.listed_seed}") if test.listed_seed else test)
    return tests


def expected(tests: list[Test]) -> Expected:
    """Of the job as a whole. Its tests' text is among its files, and `wrong_outputs` judges those."""
    failed = {test.task: HANGS if test.way == "ticks" else 1 for test in tests if test.way in FAILURES}
    logs = any(test.way in LOGGING for test in tests)
    return Expected("failed" if failed else "ok", reads_clock=logs, steps=[test.task for test in tests], failed=failed)


def write_list(tests: list[Test], branches: bool, folder: Path, rng: random.Random) -> Path:
    """`rng` draws only the hints, which must change no hash."""
    lines = ['pass = "TEST PASSED"', 'fail = "MISMATCH"', 'logs = ["sim.log"]'] + ['branch_at = "call"'] * branches
    folder.mkdir()
    for test in tests:
        (folder / test.name).write_text("".join(f"{word:400}\n" for word in test.stimulus()))
        lines += ["[[test]]", f'name = "{test.name.partition("-")[0]}"', f'files = {{ stimulus = "{test.name}" }}']
        lines.append(f"args = {json.dumps([test.way, str(test.key), str(test.blocks), str(PASSES), '{seed}', test.traits])}")
        lines += rng.choice([[], [f"cost = {rng.randint(1, 20)}"], ['memory = "20M"']])
        if test.listed_seed:
            (folder / f"{test.name}.golden").write_text(str(chains(test, test.listed_seed, [0] * test.blocks)[-1]))
            lines += [f"seeds = [{test.listed_seed}]", f'expect = {{ signature = "{test.name}.golden" }}']
        if test.way == "ticks":
            lines.append("max_ticks = 9_000_000")
        elif test.way in CLOCKED:  # For those that end, it is ample unless pauses or lost attempts count.
            lines.append(f"timeout = {TIMEOUT_S if test.way == 'timeout' else round(2 + 3 * BLOCK_S * test.blocks)}")
    (folder / "tests.toml").write_text("\n".join(lines) + "\n")
    return folder / "tests.toml"


@functools.cache
def _leap(passes: int) -> tuple[int, int]:
    factor, term = 1, 0
    for _ in range(passes):
        factor, term = factor * 6364136223846793005 & MASK, term * 6364136223846793005 + 1442695040888963407 & MASK
    return factor, term


def _churned(weighted_sum: int, passes: int) -> int:
    factor, term = _leap(passes)
    return factor * weighted_sum + term * HOT_WORDS**2 & MASK


BOOT = _churned(sum((2 * at + 1) * at for at in range(HOT_WORDS)), 1000)


def chatter(chain: int) -> list[str]:
    return [f"{chain} {line}\n" for line in range(100)]


class Traits:
    """What a test's traits add to each block's sum."""

    def __init__(self, traits: str) -> None:
        self.parts = [getattr(self, trait) for trait in ("chatty", "sparse", "large") if trait in traits]
        self.scattered: dict[int, int] = {}
        self.added: dict[int, int] = {}

    def chatty(self, chain: int) -> int:
        return 0 if chain % 8 else int.from_bytes(f"{chain} 99\n".encode()[-8:], "little")

    def sparse(self, chain: int) -> int:
        total = self._add(self.scattered, [mix(mix(chain + turn) % 512) % 2**31 for turn in range(24)], chain)
        if chain % 16 == 0:
            self.scattered = {at: word for at, word in self.scattered.items() if at >> 28 != chain // 16 % 8}
        return total

    def large(self, chain: int) -> int:
        total = 300 + self._add(self.added, [mix(chain + turn) % (10 << 20) for turn in range(100)], chain)
        return total if chain % 16 else (30 << 20) + sum(self.added.values())

    @staticmethod
    def _add(words: dict[int, int], places: list[int], chain: int) -> int:
        total = 0
        for at in places:
            words[at] = words.get(at, 0) + chain
            total += words[at]
        return total


def chains(test: Test, seed: int, times: list[int]) -> list[int]:
    """The chain after each block."""
    links, hot, cold, solved, stimulus = [test.key + seed], BOOT, 0, 0, iter(test.stimulus())
    traits = Traits(test.traits)
    for now in times:
        chain, hot = links[-1], _churned(hot, PASSES)
        cold += (2 * (chain % COLD_WORDS) + 1) * chain
        solved += chain % 1000 * (test.way in ("solver", "both"))
        queued = sum((1 + link % 9000) * link for link in links[-5:]) + sum(part(chain) for part in traits.parts)
        links.append(mix(chain + next(stimulus, 0) + queued + hot + cold + solved + now & MASK))
    return links[1:]


def readings(text: str) -> list[int]:
    return [int(now) for now in re.findall(r"^block (\d+) ", text, re.M)]


def seed_in(text: str) -> int:
    return int(found[1]) if (found := re.match(r"seed (\d+)", text)) else 0


@functools.cache
def course(test: Test, text: str) -> tuple[int, list[int], list[int]]:
    """Its seed, its readings of the clock, and the chain after each block."""
    times, seed = readings(text), test.listed_seed or seed_in(text)
    count = len(times) if test.way in ENDLESS else test.blocks
    times = (times * (test.way in CLOCKED) + [0] * count)[:count]
    return seed, times, chains(test, seed, times)


@functools.cache
def chatters(test: Test, text: str) -> dict[str, int]:
    """By each hash that its chatter may have, the lines. A test that is stopped may have begun one block more."""
    seed, _, links = course(test, text)
    *whole, begun = map(chatter, [test.key + seed, *links])
    digest = hashlib.sha256("".join(map("".join, whole)).encode())
    lines = {digest.hexdigest(): 100 * len(whole)}
    for count, line in enumerate(begun * (test.way in ENDLESS), 100 * len(whole) + 1):
        digest.update(line.encode())
        lines[digest.hexdigest()] = count
    return lines


def contents(test: Test, seed: int, times: list[int], links: list[int]) -> dict[str, str]:
    """Of all its files but the chatter."""
    files = {
        "stdout.log": f"seed {seed}\n" + "".join(f"block {now} {link}\n" for now, link in zip(times, links)),
        "stderr.log": "%Error: tb.sv:1: wrong value\n" * (test.way == "error"),
        "sim.log": f"boot {BOOT}\n" + "".join(f"{link}\n" for link in links) + "MISMATCH\n" * (test.way == "mismatch"),
    }
    if test.way not in (*ENDLESS, "crash"):
        files["stdout.log"] += "TEST PASSED\n" * (test.way not in ("silent", "abort"))
        files["trace"] = "".join(f"{mix(link + at & MASK)}\n" for link in links for at in range(256))
        files["signature"] = str(links[-1] + (test.way == "expect"))
    return files


@functools.cache
def files_of(test: Test, text: str) -> dict[str, set[str]]:
    """The hashes that each file may have. A test that is stopped may have printed one block more than it logged."""
    seed, times, links = course(test, text)
    files = contents(test, seed, times, links)
    hashes = {f"{test.name}/{name}": {sha(content)} for name, content in files.items()}
    if test.way in ENDLESS and links:
        hashes[f"{test.name}/sim.log"].add(sha(files["sim.log"].removesuffix(f"{links[-1]}\n")))
    if "chatty" in test.traits:
        hashes[f"{test.name}/chatter"] = set(chatters(test, text))
    return hashes


@functools.cache
def is_true_start(test: Test, text: str, name: str, sha256: str) -> bool:
    """Of a file that an unfinished test left."""
    seed, times, links = course(test, text)
    files = contents(test, seed, times, links)
    if "chatty" in test.traits:
        starts = [test.key + seed, *(links if test.way in ENDLESS else links[:-1])]
        files["chatter"] = "".join(line for start in starts for line in chatter(start))
    digest = hashlib.sha256()
    for letter in files.get(name, ""):
        if digest.hexdigest() == sha256:
            break
        digest.update(letter.encode())
    return name in files and digest.hexdigest() == sha256


def wrong_outputs(tests: list[Test], texts: dict[str, str], files: dict[str, str], cases: dict[str, str]) -> list[str]:
    """Each test that is no error among JUnit's `cases` must be whole, and any other may have left only true starts of its files."""
    kept = [test for test in tests if cases.get(test.name) != "error"]
    right = {name: hashes for test in kept for name, hashes in files_of(test, texts.get(test.name, "")).items()}
    stopped = {test.name: test for test in tests if test not in kept}
    for path, sha256 in files.items():
        owner, _, name = path.partition("/")
        if owner in stopped and is_true_start(stopped[owner], texts.get(owner, ""), name, sha256):
            right[path] = {sha256}
    wrong = [f"the file {name}" for name in sorted({*right, *files}) if files.get(name) not in right.get(name, ())]
    wrong += [f"the case {t.name}" for t in kept if cases.get(t.name) != ("passed" if t.verdict == "passed" else "failure")]
    return wrong + ["the cases' names"] * (list(cases) != [test.name for test in tests])
