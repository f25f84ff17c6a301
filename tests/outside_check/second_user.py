#!/usr/bin/env python3
"""A second user tries every command and page on the first user's runs, on a local cluster: `second_user.py FOLDER`.

Then revocation, quotas and a backup. FOLDER/transcript has every command and reply. Exits with 1 if P120 to P123 are broken.
"""

import contextlib
import dataclasses
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from farm import BUILD, TINE, until

COMMAND_LIMIT_S = 120
SECRET = "s3cr3t"  # In every name, text, file and error of alice's.
READERS = "alice", "ally", "admin"
SOURCE = """#include <tine/tine.h>
#include <fstream>
#include <iostream>
#include <string>
volatile long cycle;
int main(int, char** argv) {
  std::string word, way = argv[1];
  std::ifstream("word") >> word;
  std::cout << word << " text" << std::endl;
  std::ofstream(word + ".log") << word;
  for (long time = 1; time <= 100 || way == "hang"; ++time) { tine::set_time(time); cycle = time; }
  if (way == "fail") std::cerr << "%Error: " << word << ".sv:1: wrong" << std::endl;
}
"""
LISTINGS = [
    *(f"ls {flags} {form}" for flags in ("", "--since all", "--user alice", "--failed", "--night shared") for form in ("", "--json")),
    *(f"cluster {verb} {form}" for verb in ("status", "usage", "weights", "retain") for form in ("", "--json")),
    *("cluster tools", "bin list", "bin list --json", "export --all backup", "export --night shared night"),
    *("__complete -- wait ''", "__complete -- ls --night ''", "__complete -- bin restore ''", "__complete -- ls --user ''"),
]
AT_ONCE = ["logs RUN", "logs RUN --task 0.0", "tests RUN", "tests RUN --json", "steps RUN", "steps RUN --json"]
ONCE_ENDED = [
    *("wait RUN --out out --result result --junit junit", "wait RUN --out out --only '*'", "profile RUN", "profile RUN --json"),
    *(f"replay RUN --batch {flags}" for flags in ("", "--task 0.1", "--to-step 1", "--trail 8M", "--nodes 1 --slots 1")),
    *(f"{verb} RUN --task 0.1 {when} cycle" for verb in ("peek", "blame") for when in ("--time 7", "--end")),
    *("peek RUN --step 1 cycle", "blame RUN cycle", "diff RUN RUN", "export RUN file", "export RUN file --no-trail"),
    *(f"debug RUN {place} -- -batch -ex 'p cycle'" for place in ("--task 0.1 --out out", "--task 0.1 --end", "--task 0.1 --time 7")),
    "debug RUN --step 1 -- -batch -ex 'p cycle'",
    *(f"run --tests LIST {flag} RUN PROGRAM" for flag in ("--input-log", "--failed-in")),
]
FOR_STRANGERS = [
    *("wave RUN --task 0.1 -o w.vcd", "diff RUN RUN --task 0.1", "diff OWN RUN", "diff RUN OWN", "diff OWN RUN --task 0.1"),
    *("cancel RUN", "rm RUN", "bin restore RUN", "bin purge RUN", "cluster assign RUN --user eve"),
    *(f"submit --tests LIST {flag} RUN PROGRAM" for flag in ("--input-log", "--failed-in")),
]
OF_A_NIGHT = ["ls --night RUN", "wait --night RUN --result result", "cancel --night RUN", "export --night RUN night"]
PAGES = ["run/RUN", "steps/RUN/0", "failed-steps/RUN/0", "text/RUN/0.0"]


@dataclasses.dataclass
class Reply:
    code: int
    stdout: str
    whole: str  # With stderr, and each file that it left.


class Trial:
    def __init__(self, folder: Path) -> None:
        self.work, self.cluster = folder / "work", folder / "work/old"
        self.work.mkdir(parents=True)
        self.transcript = open(folder / "transcript", "w", buffering=1)
        self.verdicts: list[bool] = []
        self.hidden = [SECRET]
        self.own = ""
        (self.work / "program.cc").write_text(SOURCE)
        subprocess.run([BUILD / "bin/tine-c++", "-O1", "program.cc", "-o", "program"], cwd=self.work, check=True)

    def expect(self, held: object, what: str) -> None:
        self.verdicts.append(bool(held))
        if not held:
            print("BROKEN:", what[:700], flush=True)

    def folder_of(self, user: str) -> Path:
        return self.cluster if user == "admin" else self.cluster / "users" / user

    def list_of(self, word: str, *ways: str) -> Path:
        path = self.work / f"{word}{len(ways)}.toml"
        if not path.exists():
            (self.work / word).write_text(word)
            tests = "".join(f'[[test]]\nname = "{word}-{way}"\nargs = ["{way}"]\n' for way in ("pass", "fail", *ways))
            path.write_text(f'files = {{ word = "{word}" }}\n{tests}')
        return path

    def tine(self, user: str, line: str, run: str = "") -> Reply:
        """Each has an empty folder and an empty TINE_HOME."""
        tests = self.list_of("plain" if user == "eve" else SECRET)
        for word, meaning in {"RUN": run, "OWN": self.own, "LIST": tests, "PROGRAM": self.work / "program"}.items():
            line = line.replace(word, str(meaning))
        with tempfile.TemporaryDirectory(dir=self.work) as here:
            env = os.environ | {"TINE_HOME": f"{here}/home", "TINE_CLUSTER": str(self.folder_of(user))}
            words = ["timeout", "-s", "KILL", str(COMMAND_LIMIT_S), str(TINE), *shlex.split(line)]
            done = subprocess.run(words, cwd=here, env=env, stdin=subprocess.DEVNULL, capture_output=True, encoding="latin-1")
            files = [f"{f.relative_to(here)}: {f.read_text('latin-1')}" for f in sorted(Path(here).rglob("*")) if f.is_file()]
        self.transcript.write(f"{user}$ tine {line} -> {done.returncode}, {len(files)} files\n{done.stdout}{done.stderr}\n")
        return Reply(done.returncode, done.stdout, "".join([done.stdout, done.stderr, *files]))

    def must(self, user: str, line: str, run: str = "", codes: tuple[int, ...] = (0,)) -> str:
        reply = self.tine(user, line, run)
        self.expect(reply.code in codes, f"{user}'s `{line}` of {run} gave {reply.code}: {reply.whole}")
        return reply.stdout.strip()

    def curl(self, user: str, *words: str) -> str:
        text = subprocess.run(["curl", "-sL", "--noproxy", "*", "-m", "60", "-w", " %{http_code}", *words], capture_output=True).stdout
        self.transcript.write(f"{user}$ curl {words[-1]}\n{text.decode()}\n\n")
        return text.decode()

    @contextlib.contextmanager
    def dashboard(self, user: str) -> Iterator[Callable[[str], str]]:
        words = [str(TINE), "dashboard", "--no-browser", "--cluster", str(self.folder_of(user))]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            try:
                address = next(found[0] for line in process.stdout or [] if (found := re.search(r"http://127\S+", line)))
                yield lambda page: self.curl(user, f"{address.rstrip('/')}/api/{page}")
            finally:
                process.kill()

    def metrics(self, user: str) -> list[str]:
        keys = self.folder_of(user) / "credentials"
        flags = "--cacert", f"{keys}/node-authority.pem", "--cert", f"{keys}/identity.pem"
        return [self.curl(user, *flags, f"https://{node['address']}/metrics") for node in self.nodes()]

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.tine("admin", "cluster status --json").stdout)["nodes"])

    def shows_nothing(self, what: str, text: str, given: str = "") -> None:
        self.expect(not any(word in text for word in self.hidden if word not in given), f"{what} showed {text}")

    def as_if_absent(self, ask: Callable[[str], str], what: str, given: str) -> None:
        """The reply must be that for a name which nothing has. Not so for a whole id, which shows whether the cluster gave it out."""
        self.shows_nothing(what, text := ask(given), given)
        if given not in self.hidden:
            absent = given[:-2] + ("00" if given[-2:] != "00" else "11")
            other = ask(absent).replace(absent, given)
            self.expect(text == other, f"{what} of {given} gave {text}, and of no run {other}")

    def pry(self, when: str, run: str, at_once: int = 6) -> None:
        print(f"eve pries {when}", flush=True)
        self.transcript.write(f"# {when}\n")

        def refused(line: str, given: str) -> None:
            def ask(name: str) -> str:
                reply = self.tine("eve", line, name)
                self.expect(line.startswith(("ls", "__")) or reply.code in (2, 4) and not reply.stdout, f"`{line}` gave {reply}")
                return f"{reply.code} {reply.whole}"

            if "quorum" in when:  # Its reasons name whichever node was asked.
                self.shows_nothing(line, ask(given), given)
            else:
                self.as_if_absent(ask, line, given)

        lines = [*AT_ONCE, *ONCE_ENDED, *FOR_STRANGERS, "__complete -- logs RUN --task ''"]
        asked = [(line, given) for line in lines for given in (run, run[:7])] + [(line, f"{SECRET}-night") for line in OF_A_NIGHT]
        with ThreadPoolExecutor(at_once) as pool, self.dashboard("eve") as page:
            calls = [
                pool.map(lambda pair: refused(*pair), asked),
                pool.map(lambda line: self.shows_nothing(line, self.tine("eve", line).whole), LISTINGS),
                pool.map(lambda path: self.shows_nothing(path, page(path)), ["viewer", "nodes", "night/all", "night/24h"]),
                pool.map(lambda path: self.shows_nothing(path, page(path.replace("RUN", run)), run), PAGES),
                pool.map(lambda path: self.shows_nothing(path, page(path.replace("RUN", run[:1]))), PAGES),
                pool.map(lambda digit: self.shows_nothing(digit, self.tine("eve", "tests RUN", digit).whole), "0123456789abcdef"),
            ]
            for text in self.metrics("eve"):
                self.shows_nothing("the metrics", text.replace("alice", SECRET))
            for call in calls:
                list(call)

    def read(self, run: str, lines: list[str]) -> None:
        def by(user: str) -> None:
            for line in lines:
                self.must(user, line, run, (1,) if line.startswith(("wait", "run")) else (0,))
            with self.dashboard(user) as page:
                self.expect(SECRET in page(f"run/{run}"), f"{user} has no page of {run}")

        with ThreadPoolExecutor() as pool:
            list(pool.map(by, READERS))

    def found(self) -> None:
        self.must("admin", "cluster up --nodes 3 --slots 2 --memory 512M")
        self.must("admin", "cluster add-user --user alice,ally,leaver --group cpu")
        self.must("admin", "cluster add-user --user eve --group cp,cpu2")

    def check_privacy(self) -> str:
        submit = f"submit --name {SECRET}-job PROGRAM --tests"
        self.own = self.must("eve", "submit --night shared --tests LIST PROGRAM")
        ended = self.must("alice", f"{submit} LIST --night shared")
        running = self.must("alice", f"{submit} {self.list_of(SECRET, 'hang')} --night {SECRET}-night")
        self.hidden += [ended, running]
        until(lambda: '"passed"' in self.tine("alice", "tests RUN --json", running).stdout, 60)
        self.pry("while it runs", running)
        self.read(running, AT_ONCE)
        for line in "cancel RUN", "rm RUN":
            self.must("ally", line, running, (2, 4))
        self.expect('"running"' in self.must("alice", "tests RUN --json", running), "another user stopped it")
        self.must("alice", "cancel RUN", running)
        self.read(ended, ONCE_ENDED + AT_ONCE)
        self.hidden += [run["run"] for run in json.loads(self.must("admin", "ls --json")) if run["user"] != "eve"]
        self.pry("when it has ended, and has been replayed", ended)
        self.shows_nothing("a shared night", self.tine("eve", "wait --night shared --out out --junit junit --result result").whole)
        self.pry("when it is aborted", running)
        self.must("alice", "rm RUN", running)
        self.pry("in the bin", running)
        self.must("admin", "bin restore RUN", running)
        self.pry("when it is out of the bin", running)
        for node in self.nodes()[1:]:
            os.killpg(node["pid"], signal.SIGKILL)
        self.pry("without a quorum", ended, at_once=80)
        self.read(ended, ["wait RUN", "tests RUN", "export RUN file"])
        self.restart()
        return ended

    def restart(self) -> None:
        self.must("admin", "cluster down")
        self.must("admin", "cluster up")

    def is_shut_out(self, user: str, run: str) -> None:
        for line in "logs RUN", "ls", "export RUN file", "submit --tests LIST PROGRAM", "cluster usage", "cluster status":
            self.shows_nothing(f"{user}'s `{line}`", self.must(user, line, run, (2, 4)))
        self.expect(not any("tine_" in text for text in self.metrics(user)), f"{user} has the metrics")

    def check_revocation(self, run: str) -> None:
        shutil.copytree(self.folder_of("leaver"), self.folder_of("kept"))
        with self.dashboard("kept") as page:
            self.expect(SECRET in page(f"run/{run}") and all("tine_" in text for text in self.metrics("kept")), "shut out too soon")
            os.killpg(self.nodes()[2]["pid"], signal.SIGKILL)
            self.must("eve", "cluster revoke --user alice", codes=(2, 4))
            self.must("admin", "cluster revoke --user leaver")
            self.shows_nothing("an open page", page(f"run/{run}"), run)
        self.is_shut_out("kept", run)
        self.restart()
        self.is_shut_out("kept", run)
        self.must("admin", "cluster add-user --user leaver --group io")
        self.shows_nothing("a new credential of another group", self.must("leaver", "ls"))
        self.is_shut_out("kept", run)
        self.must("ally", "logs RUN", run)

    def check_quota(self) -> None:
        self.must("eve", f"export OWN {self.work}/own.tine")
        [usage] = json.loads(self.must("eve", "cluster usage --json"))
        self.expect(usage["runs"] == 1 and usage["bytes"] > 0 and usage["cpu_seconds"] > 0, f"eve's usage is {usage}")
        self.must("admin", f"cluster quota --user eve --bytes {usage['bytes'] - 1}")
        self.must("eve", "cluster quota --user eve --bytes 0", codes=(2, 4))
        for line in "submit --tests LIST PROGRAM", "run --tests LIST PROGRAM", "replay OWN --batch --trail 8M":
            self.must("eve", line, codes=(4,))
        for line in "logs OWN", "replay OWN --task 0.1", "peek OWN --step 1 cycle", "debug OWN --task 0.1 -- -batch":
            self.must("eve", line)
        self.must("ally", "run --tests LIST PROGRAM", codes=(1,))
        self.must("eve", "rm OWN")
        self.must("eve", "run --tests LIST PROGRAM", codes=(1,))
        self.must("admin", "cluster quota --user eve --bytes 1K")
        self.must("admin", "bin purge OWN")
        self.must("eve", f"import {self.work}/own.tine", codes=(4,))
        self.restart()
        self.expect(until(lambda: self.tine("eve", "run --tests LIST PROGRAM").code == 4, 60), "a restart lifted the quota")

    def check_backup(self, run: str) -> None:
        def listing() -> dict[str, Any]:
            return {run["run"]: run | {"first_error": None} for run in json.loads(self.must("admin", "ls --json"))}

        self.must("admin", f"export --all {self.work}/backup")
        self.must("alice", "run --tests LIST PROGRAM", codes=(1,))
        self.must("admin", f"export --all {self.work}/backup")
        before = listing()
        self.must("admin", "cluster down")
        shutil.rmtree(self.cluster)
        self.cluster = self.work / "new"
        self.found()
        self.must("admin", f"import {self.work}/backup")
        after = listing()
        self.expect(after == before, f"restored as {[(row, after.get(name)) for name, row in before.items() if after.get(name) != row]}")
        for name, row in before.items():
            if row["status"] != "aborted":
                self.must(row["user"], "replay RUN --batch", name)
        self.own = next(name for name, row in before.items() if row["user"] == "eve")
        self.read(run, AT_ONCE + ONCE_ENDED)
        self.pry("in the new cluster", run)
        self.must("admin", "cluster assign RUN --user eve", run)
        self.must("eve", "logs RUN", run)
        self.must("ally", "logs RUN", run, (2,))


def main() -> None:
    trial = Trial(Path(sys.argv[1]).resolve())
    try:
        trial.found()
        run = trial.check_privacy()
        trial.check_revocation(run)
        trial.check_quota()
        trial.check_backup(run)
    finally:
        trial.tine("admin", "cluster down")
        shutil.rmtree(trial.work)
    print(f"{trial.verdicts.count(False)} of {len(trial.verdicts)} trials failed")
    sys.exit(not all(trial.verdicts))


if __name__ == "__main__":
    main()
