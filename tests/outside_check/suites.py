"""A client that runs suites: it follows and cancels their tests, stops them early, and asks about a job from night to night."""

import itertools
import json
import re
import tempfile
import time
from typing import Any

import clients
import faults
import native

Event = dict[str, Any]
HABITS = [{"run_suite": 5, "cancel_tests": 3, "stop_early": 2, "read_suite": 2}, {"nights": 3, "forks": 3, "run_suite": 1, "read_suite": 2}]
LONG, SHORT = (6, 200), (5, 6)  # Tests in a suite, and their blocks. A long one outlasts a checkpoint.
_names = itertools.count()


class Planner(clients.Client):
    def draw_suite(self, size: tuple[int, int], flaw: int | None = None, salt: int | None = None) -> tuple[str, list[native.Test]]:
        salt = self.world.jobs[0]["salt"] % 10**6 + self.rng.randrange(3) if salt is None else salt
        return self.world.linux.suite(salt, *size, salt % 2 if flaw is None else flaw)

    def submit(self, suite: str, *flags: object, name: str | None = None, **notes: Any) -> str | None:
        linux, name = self.world.linux, name or f"list-{next(_names)}"
        words = ["--name", name, "--seed", 1, *flags, "--tests", linux.folder / suite / "tests.toml", linux.bench(int(suite[-1]))]
        if notes.get("local"):
            self.tine("run", "--slots", 2, "--memory", "1G", *words, fetch=True, probe="suite alone", suite=suite, **notes)
            return None
        event = self.tine("submit", *words, probe="suite submit", suite=suite, job_name=name, **notes)
        if event["code"] == 0:
            self.world.suite_runs[event["stdout"].strip()] = event
            return str(event["stdout"].strip())
        return None

    def about(self, verb: str, run: str, *args: object, probe: str | None = None, **notes: Any) -> Event:
        return self.tine(verb, run, *args, probe=f"suite {probe or verb}", about=run, **notes)

    def fetch(self, run: str) -> Event:
        return self.about("wait", run, fetch=True)

    def rows(self, run: str, *args: object, **notes: Any) -> list[dict[str, Any]]:
        event = self.about("tests", run, "--json", *args, **notes)
        return [json.loads(line) for line in event["stdout"].splitlines()]

    def finish(self, run: str) -> bool:
        """A `wait` gives up after 25 s with no node."""
        has_ended = any(self.fetch(run)["result"] for _ in range(4))
        self.rows(run)
        return has_ended

    def watch(self, run: str, seconds: float) -> list[str]:
        """Reads the tests that are running, until none is left or the time is up. Returns those that it saw last."""
        deadline, running = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            rows = self.rows(run)
            running = [row["name"] for row in rows if row["verdict"] == "running"]
            if rows and not running and all(row["verdict"] != "waiting" for row in rows):
                break
            for name in self.rng.sample(running, min(2, len(running))):
                file = ["--file", "sim.log"] * (name.startswith(("trees", "table")) and self.rng.random() < 0.5)
                self.about("logs", run, "--task", name, *file, test=name)
            time.sleep(self.rng.choice([0.3, 1, 2]))
        return running

    def follow(self, run: str, test: native.Test) -> None:
        faults.beside(lambda: self.about("logs", run, "--task", test.name, "--follow", test=test.name))

    def cancel_tests(self, run: str, *names: str) -> None:
        for name in names:
            for _ in range(3):
                if self.about("cancel", run, "--task", name, "--json", test=name)["code"] != 4:
                    break

    def do_run_suite(self) -> None:
        suite, tests = self.draw_suite(LONG)
        if run := self.submit(suite):
            if self.rng.random() < 0.7:  # A test that is read logs how far it has come, so some are left alone.
                self.follow(run, self.rng.choice(tests))
                self.watch(run, 30)
            self.finish(run)

    def do_cancel_tests(self) -> None:
        suite, tests = self.draw_suite(LONG)
        if run := self.submit(suite):
            for _ in range(2):
                self.cancel_tests(run, self.rng.choice([*self.watch(run, self.rng.uniform(0, 5)), self.rng.choice(tests).name]))
            if self.finish(run):
                self.about("replay", run, "--batch")

    def do_stop_early(self) -> None:
        suite, _ = self.draw_suite(LONG, flaw=1)
        most = self.rng.choice([1, 2])
        if run := self.submit(suite, "--max-failures", most, most_failures=most):
            self.watch(run, 10)
            self.finish(run)

    def do_read_suite(self) -> None:
        if ended := [run for run in list(self.world.suite_runs)[:-3]]:
            if self.fetch(run := self.rng.choice(ended))["result"] and (rows := self.rows(run)):
                name = self.rng.choice(rows)["name"]
                self.about("coverage", run, "--json")
                self.about("logs", run, "--task", name, test=name)
                if any(row["name"] == name and row["verdict"] != "unfinished" for row in rows):
                    self.about("replay", run, "--batch", "--task", name)

    def do_forks(self) -> None:
        """With no list, so that the root's own children are scouted and reduced."""
        way, blocks = self.rng.choice([("trees", 8), ("table", 12), ("shuffle", 5)])
        words, linux = [way, self.rng.getrandbits(30), blocks, "pass"], self.world.linux
        event = self.tine("run", linux.bench(0), "--", *words, fetch=True, probe="forks", native=linux.alone(*words))
        if event["code"] == 0:
            self.tine("profile", event["result"]["run"], "--json", probe="forks profile")

    def do_nights(self) -> None:
        """One job on four nights. From the second or third on, its program has the flaw."""
        salt, name = self.rng.randrange(10**6), f"list-{next(_names)}"
        flaws, runs = [0, self.rng.randrange(2), 1, 1], []
        for night, flaw in enumerate(flaws):
            suite, tests = self.draw_suite(SHORT, flaw, salt)
            run = self.submit(suite, "--night", f"{name}.{night}", "--label", f"commit={night}", name=name)
            if not run or not self.finish(run) or self.world.stop.is_set():
                return
            runs.append(run)
        for night, run in enumerate(runs[:-1]):
            baseline = self.rng.choice([run, f"{name}.{night}"])
            self.rows(runs[-1], "--baseline", baseline, baseline=run)
            self.about("wait", runs[-1], "--baseline", baseline, "--fail-on", "new", probe="gate", baseline=run)
        self.about("wait", runs[-1], "--fail-on", "new", probe="gate", baseline=runs[-2])
        self.about("rerun", runs[-1], "--task", tests[0].name, "--program-of", runs[0], fetch=True, test=tests[0].name, like=runs[0])
        if plain := [test for test in tests if test.way not in ("pipeline", "steps")]:
            test, twist = self.rng.choice(plain), self.rng.getrandbits(30)
            twisted = self.world.linux.twisted(suite, test, twist)
            self.about("rerun", runs[-1], "--task", test.name, "--", twist, fetch=True, test=test.name, native=twisted)
        self.about("why", runs[-1], "--task", tests[0].name, "--json", nights=runs)
        self.tine("history", name, "--json", probe="suite history", about=runs[-1], nights=runs)

    # For the audit.

    def run_alone(self, suite: str) -> None:
        self.submit(suite, local=True)

    def fetch_and_replay(self, run: str) -> None:
        """Its images, kernel and program must be there too. The replay has an empty home, and no cluster."""
        with tempfile.TemporaryDirectory(dir=self.world.farm.folder) as home:
            if self.fetch(run)["code"] in (0, 1) and self.about("export", run, f"{home}/file")["code"] == 0:
                options: dict[str, Any] = {"local": True, "home": f"{home}/home", "about": run}
                if copy := re.match(r"\w+", self.tine("import", f"{home}/file", probe="suite import", **options)["stdout"]):
                    self.tine("replay", copy[0], "--batch", "--slots", 2, "--memory", "1G", probe="suite replay", **options)
