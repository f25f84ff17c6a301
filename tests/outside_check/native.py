"""Suites: lists of commands, of benches with steps and of benches that fork. What each test must give comes from running it on Linux."""

import concurrent.futures
import dataclasses
import hashlib
import json
import random
import re
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import Any

from farm import BUILD, shell

TOOLS = "sh awk cat gzip make mkdir mv rm seq sha256sum sort tee".split()
COMMANDS, BENCHES = ("threads", "files", "processes", "pipeline"), ("steps", "steps", "trees", "table")
MODELS: tuple[str, ...] = "lanes", "lanes", "forked_lanes"
ENDINGS = {"pass": 8, "frail": 4, "exit": 1, "abort": 1, "known": 2, "worse": 1}
ENVIRONMENT = {"PATH": "/usr/bin", "LANG": "C"}
WAIVED = "parity differs"
MAKEFILE = "all: a.sum b.sum c.sum\n%.sum:\n\t@seq 3000 | sort -r | cat - sim.log | gzip -n | sha256sum > $@\n"


@dataclasses.dataclass(frozen=True)
class Test:
    way: str
    index: int
    seed: int
    blocks: int
    ending: str

    @property
    def name(self) -> str:
        return f"{self.way}{self.index}-{self.seed}"

    def parts(self, chores: Path) -> dict[str, Any]:
        """Its keys in the list."""
        words = [self.way, "{seed}", str(self.blocks), self.ending]
        if self.way == "pipeline":
            pipeline = f"{chores} {' '.join(words)} | tee copy.log | gzip -n > all.gz; gzip -d < all.gz; make -s -j3"
            return {"command": pipeline.replace("abort", "pass")}  # A shell's words for a signal depend on core dumps.
        if self.way in COMMANDS:
            return {"command": [str(chores), *words]}
        if self.way != "steps":
            return {"args": words}
        before = f"{chores} files {{seed}} {self.blocks // 8} pass | awk '{{ print substr($3, 1, 12) }}' > program.hex"
        before += "; mkdir made; mv mapped made; echo made"
        after = f"{chores} processes {{seed}} {self.blocks // 8} pass; sort sim.log | sha256sum; rm program.hex; make -s"
        return {"before": before, "args": words, "after": after}


def tests_of(salt: int, count: int, blocks: int, has_model: bool) -> list[Test]:
    """The first has the flaw, if the program has."""
    rng, tests = random.Random(salt), []
    for index in range(count):
        way = rng.choice(rng.choice([COMMANDS, COMMANDS, BENCHES, *[MODELS] * 3 * has_model]))
        length = rng.choice([2, blocks // 2, blocks, blocks]) // (1 if way in (*COMMANDS, *MODELS, "steps") else 16) + 1
        ending = rng.choices(list(ENDINGS), list(ENDINGS.values()))[0] if index else "frail"
        tests.append(Test(way, index, rng.randrange(1, 2**31), length, ending))
    return tests


def _hashes(folder: Path) -> dict[str, str]:
    return {str(f.relative_to(folder)): hashlib.sha256(f.read_bytes()).hexdigest() for f in folder.rglob("*") if f.is_file()}


def _build_model(compiler: str, folder: Path) -> str:
    """Returns the flags that link lanes.sv into a bench."""
    objects, design = folder / f"obj_{Path(compiler).name}", Path(__file__).with_name("lanes.sv")
    shell(f"verilator --cc -Wno-lint --Mdir {objects} --top-module lanes {design}")
    shell(f"make -s -j3 -C {objects} -f Vlanes.mk CXX={compiler} Vlanes__ALL.a verilated.o verilated_threads.o verilated_dpi.o")
    include = subprocess.check_output(["verilator", "--getenv", "VERILATOR_ROOT"], text=True).strip() + "/include"
    inputs = f"{design.with_suffix('.cpp')} {objects}/Vlanes__ALL.a {objects}/verilated*.o"
    return f"-DRTL -I{objects} -I{include} -I{include}/vltstd {inputs}"


class Linux:
    """Builds the programs, writes the lists, and records once what each test does with no Tine at all."""

    def __init__(self, folder: Path, recorder: Any, has_model: bool) -> None:
        self.folder, self._recorder, self._has_model = folder, recorder, has_model
        self._locks: dict[tuple[int, int, int], threading.Lock] = {}
        self.chores, here = folder / "chores", Path(__file__).parent
        folder.mkdir()
        builds = [f"g++ -O2 -std=c++20 {here}/chores.cc -o {self.chores}"]
        compilers = "g++", f"{BUILD}/bin/tine-c++"
        plain_model, model = (_build_model(compiler, folder) if has_model else "" for compiler in compilers)
        for flaw in 0, 1:
            flags = f"-O2 -std=c++20 -ffp-contract=off -DFLAW={flaw} {here}/shapes.cc"
            builds += [f"g++ {flags} {plain_model} -o {folder}/plain{flaw}", f"{compilers[1]} {flags} {model} -o {self.bench(flaw)}"]
        shell(" & ".join(builds) + "; wait")
        programs = [str(self.chores), "/bin/sh", *(f"/usr/bin/{tool}" for tool in TOOLS)]
        libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True))
        subprocess.check_output([BUILD / "bin/tine", "image", "-o", folder / "tools.img", *{*programs, *libraries}], stderr=subprocess.PIPE)

    def bench(self, flaw: int) -> Path:
        return self.folder / f"shapes{flaw}"

    def suite(self, salt: int, count: int, blocks: int, flaw: int) -> tuple[str, list[Test]]:
        """Its key, which is also the folder of its list."""
        key, tests = f"{salt}-{count}-{blocks}-{flaw}", tests_of(salt, count, blocks, self._has_model)
        with self._locks.setdefault((salt, count, blocks), threading.Lock()):
            if not (self.folder / key).exists():
                self._write_list(self.folder / key, tests, flaw)
                with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
                    with concurrent.futures.ThreadPoolExecutor(3) as pool:
                        results = dict(pool.map(lambda test: (test.name, self._run(key, test, Path(scratch) / test.name)), tests))
                    self._recorder.write("native", suite=key, tests=results, summed=self._summed(Path(scratch), results))
        return key, tests

    def twisted(self, key: str, test: Test, twist: int) -> dict[str, Any]:
        """With one more argument."""
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            return self._run(key, test, Path(scratch) / "test", str(twist))

    def alone(self, *words: object) -> str:
        """The bench's text, as a job with no list."""
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            return subprocess.check_output([self.folder / "plain0", *map(str, words)], cwd=scratch, text=True)

    def _write_list(self, folder: Path, tests: list[Test], flaw: int) -> None:
        lines = [f'image = "{self.folder}/tools.img"']
        for test in tests:
            lines += ["[[test]]", f'name = "{test.way}{test.index}"', f"seeds = [{test.seed}]"]
            lines += [f"{key} = {json.dumps(value)}" for key, value in test.parts(self.chores).items()]
        lines += ["[[waive]]", 'test = "*"', f'error = "{WAIVED}"', 'reason = "BUG-1"']
        folder.mkdir()
        for name, text in ("tests.toml", "\n".join(lines) + "\n"), ("flaw", str(flaw)), ("Makefile", MAKEFILE):
            (folder / name).write_text(text)

    def _run(self, key: str, test: Test, folder: Path, *more: str) -> dict[str, Any]:
        shutil.copytree(self.folder / key, folder)
        given, parts, text, errors, code = _hashes(folder), test.parts(self.chores), "", "", 0
        main = parts.get("command") or [str(self.folder / f"plain{key[-1]}"), *parts["args"]]
        for part in filter(None, [parts.get("before"), main, parts.get("after")]):
            words = ["/bin/sh", "-c", part] if isinstance(part, str) else [*part, *more]
            words = [word.replace("{seed}", str(test.seed)) for word in words]
            done = subprocess.run(words, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, input="", check=False)
            text, errors, code = text + done.stdout, errors + done.stderr, done.returncode
            unwaived = [line for line in re.findall("%Error.*", text) if WAIVED not in line]
            if code or unwaived:
                break
        verdict = "failed" if code or unwaived else "waived" if WAIVED in text else "passed"
        (folder / "stdout.log").write_text(text)
        (folder / "stderr.log").write_text(errors)
        log, coverage = (file.read_text() if file.exists() else "" for file in (folder / "sim.log", folder / "coverage.dat"))
        points = dict(re.findall(r"\x01l\x02(\d+).*' (\d+)", coverage))
        files, error = dict(_hashes(folder).items() - given.items()), (unwaived or [""])[0]
        return {"way": test.way, "verdict": verdict, "error": error, "text": text, "log": log, "files": files, "points": points}

    @staticmethod
    def _summed(folder: Path, results: dict[str, Any]) -> str | None:
        if files := [f"{name}/coverage.dat" for name, result in results.items() if result["verdict"] == "passed" and result["points"]]:
            subprocess.run(["verilator_coverage", "--write", "summed", *files], cwd=folder, check=True, capture_output=True)
            return hashlib.sha256((folder / "summed").read_bytes()).hexdigest()
        return None
