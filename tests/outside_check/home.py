#!/usr/bin/env python3
"""With no cluster: `home.py SEED [SECONDS]`, as root. Commands share a TINE_HOME whose disk runs dry, and whose power is cut.

Whatever a command had confirmed before the cut must be there after it: runs, removals, exports and outputs. Exits with 1 if not.
"""

import hashlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import model
from clients import draw_job
from disks import RealDisk
from farm import TINE, build_tools, isolate


class Desk:
    def __init__(self, folder):
        self.folder, self.path = folder, folder / "disk"
        build_tools(folder)
        self.disk = RealDisk(folder / "pool", self.path)
        self.lock, self.has_power, self.running = threading.Lock(), True, set()
        self.kept, self.removed, self.exports, self.outputs = {}, set(), {}, {}
        self.complaints, self.trials = [], 0

    def tine(self, *args, home="disk/home"):
        """None if the power went first."""
        env = os.environ | {"TINE_HOME": str(self.folder / home)}
        with self.lock:
            if not self.has_power:
                return None
            pipes = dict.fromkeys(["stdout", "stderr"], subprocess.PIPE)
            process = subprocess.Popen([TINE, *map(str, args)], env=env, text=True, start_new_session=True, **pipes)
            self.running.add(process)
        stdout, stderr = process.communicate(timeout=240)
        with self.lock:
            self.running.remove(process)
            if self.has_power:
                self.expect(0 <= process.returncode <= 4, "it crashed", args, stderr)
                return subprocess.CompletedProcess(args, process.returncode, stdout, stderr)

    def expect(self, held, *complaint):
        self.trials += 1
        if not held:
            self.complaints.append(complaint)
            print("BROKEN:", *complaint, flush=True)

    def work(self, rng):
        while self.has_power:
            job, name = draw_job(rng, heavy=False), f"{rng.getrandbits(48):x}"
            flags = ["--slots", 1, "--memory", "256M", "--no-backtrace", "--out", self.path / name]
            if job["kind"] == "inputs":
                (self.folder / name).write_bytes(model.input_of(job))
                flags += ["--input", f"data={self.folder / name}"]
            done = self.tine("run", *flags, self.folder / "subject", "--", *job.values())
            if not done or done.returncode not in (0, 1, 3):
                continue
            run, answer = done.stderr.split()[2], (done.returncode, done.stdout)
            self.outputs |= {self.path / name / file: sha for file, sha in model.expected(job).files.items()}
            self.kept[run] = answer
            if (draw := rng.random()) < 0.3:
                if (done := self.tine("export", run, file := self.path / f"{name}.tine")) and done.returncode == 0:
                    self.exports[file] = answer
            elif draw < 0.6:
                del self.kept[run]
                if (done := self.tine("rm", run)) and done.returncode == 0:
                    self.removed.add(run)

    def cut_power(self):
        with self.lock:
            self.has_power = False
            self.disk.cut_power()
            for process in self.running:
                process.send_signal(signal.SIGKILL)

    def audit(self, rng):
        listing = self.tine("ls", "--json")
        self.expect(listing.returncode == 0, "`ls` fails", listing.stderr)
        listed = {entry["run"] for entry in json.loads(listing.stdout or "[]")}
        self.expect(listed >= self.kept.keys(), "runs are lost", self.kept.keys() - listed, listing.stderr)
        self.expect(not listed & self.removed, "removed runs are back", listed & self.removed)
        for run in {*list(self.kept)[-6:], *rng.sample(list(self.kept), min(4, len(self.kept)))}:
            done = self.tine("wait", run, "--out", self.folder / "out", "--no-backtrace")
            self.expect((done.returncode, done.stdout) == self.kept[run], "another answer", run, done.stderr)
        while self.exports:
            file, answer = self.exports.popitem()
            done = self.tine("import", file, home="elsewhere")
            if done.returncode == 0:
                done = self.tine("wait", done.stdout.strip(), "--out", self.folder / "out", "--no-backtrace", home="elsewhere")
            self.expect((done.returncode, done.stdout) == answer, "an export is spoilt", file, done.stderr)
            file.unlink(missing_ok=True)
        while self.outputs:
            file, sha = self.outputs.popitem()
            self.expect(file.exists() and hashlib.sha256(file.read_bytes()).hexdigest() == sha, "an output is spoilt", file)


def main():
    isolate(stays_root=True)
    rng, deadline, cuts = random.Random(int(sys.argv[1])), time.monotonic() + int((sys.argv[2:] or [120])[0]), 0
    folder = Path(tempfile.mkdtemp(prefix="tine-home-"))
    subprocess.run(["mount", "-t", "tmpfs", "desk", folder], check=True)
    desk = Desk(folder)
    while time.monotonic() < deadline and not desk.complaints:
        users = [threading.Thread(target=desk.work, args=(random.Random(rng.random()),)) for _ in range(3)]
        for user in users:
            user.start()
        time.sleep(rng.uniform(0.5, 4))
        if rng.random() < 0.6:
            with desk.disk.dry():
                time.sleep(rng.uniform(0.2, 2))
            time.sleep(rng.uniform(0, 4))
        desk.cut_power()
        for user in users:
            user.join()
        desk.disk.restore_power()
        desk.has_power, cuts = True, cuts + 1
        desk.audit(rng)
    print(f"{cuts} power cuts, {len(desk.kept)} runs kept, {desk.trials} trials, {len(desk.complaints)} failed")
    sys.exit(bool(desk.complaints))


if __name__ == "__main__":
    main()
