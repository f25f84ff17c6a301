"""A client that makes the rarer requests: of gdb, of damaged or foreign files, and with no right to. It too judges nothing."""

import shutil
import subprocess

from clients import Client
from farm import TINE

HABITS = dict.fromkeys("rules buggy debug damage explain filter trespass other_version doctor grow_small".split(), 1)


class Prober(Client):
    def __init__(self, *args):
        super().__init__(*args)
        self.folder = self.world.farm.folder / "prober"
        self.folder.mkdir()

    def work(self, habits):
        """In turn, so that a short record has them all."""
        while not self.world.stop.is_set():
            for habit in habits:
                if not self.world.stop.wait(0.3):
                    getattr(self, "do_" + habit)()

    def do_rules(self):
        if run := self.start("run", {"kind": "rules", "salt": 0, "a": 0, "b": 0, "c": 0}).get("run"):
            self.ask("steps", run, "--json")

    def do_buggy(self):
        self.start("run", {"kind": "buggy", "salt": self.rng.randrange(2), "a": 40, "b": 0, "c": 600})

    def do_debug(self):
        if run := self.some_run("rounds"):
            job = self.world.runs[run]["job"]
            step, by_task = self.rng.randint(1, job["a"] * job["b"]), self.rng.random() < 0.5
            place = ("--task", f"0.{step - 1}") if by_task else ("--step", step)
            gdb = "-batch", "-ex", f"x/{job['a']}gx &cells", "-ex", "set var cells[0] = 1"
            self.ask("debug", run, *place, "--", *gdb, step=(step - 1) // job["a"] * job["a"] if by_task else step)

    def _export(self):
        run, file = self.some_run("rounds", "failing"), self.folder / "export"
        if run and self.tine("export", run, file, "--no-trail", run=run, given=run)["code"] == 0:
            return run, file
        return None, None

    @staticmethod
    def _flip(file, at, bit=1):
        content = bytearray(file.read_bytes())
        content[at % len(content)] ^= bit
        file.write_bytes(content)

    def do_damage(self):
        """A bit of the program, in a TINE_HOME of its own. Then any bit of the exported file."""
        run, file = self._export()
        if run and self.tine("import", file, local=True, home=str(home := self.folder / "home"), imported=run)["code"] == 0:
            self._flip(max(home.glob("vault/packs/*"), key=lambda pack: pack.stat().st_size), 70_000)
            self.tine("replay", run, "--batch", "--slots", 1, "--memory", "1G", local=True, home=str(home), probe="damaged vault")
            shutil.rmtree(home)
            self._flip(file, self.rng.choice([self.rng.randrange(16, 400), self.rng.getrandbits(40)]))
            self.tine("import", file, probe="damaged export")

    def do_explain(self):
        if run := self.some_run("rounds"):
            self.ask("profile", run, "--json")
        if run := self.some_run("clash"):
            self.tine("wait", run, probe="source lines", about=run)

    def do_filter(self):
        self.tine("ls", "--json", "--user", user := self.rng.choice(["alice", "bob"]), probe="filter", of_user=user)
        self.tine("ls", "--json", "--failed", probe="filter", of_user=None)

    def do_trespass(self):
        """With no certificate, and with that of another cluster's administrator."""
        farm, other = self.world.farm, self.folder / "other"
        if not other.exists():
            subprocess.run([TINE, "cluster", "init", "--cluster", other, "--hosts", "h0,h1,h2"], check=True, capture_output=True)
        node = self.rng.choice(farm.nodes)
        for port, path in (7420, "metrics"), (7421, "version"), (7422, "version"):
            for flags in [], ["--cert", other / "credentials/identity.pem"]:
                curl = [*farm.client_hosts[self.host][1], "curl", "-ksm2", *flags, f"https://{node.address}:{port}/{path}"]
                reply = subprocess.run(curl, capture_output=True, text=True)
                self.world.recorder.write("stranger", node=node.name, port=port, code=reply.returncode, reply=reply.stdout[:200])

    def do_other_version(self):
        run, file = self._export()
        if run:
            self._flip(file, 8, 64)
            self.tine("import", file, probe="other version")

    def do_grow_small(self):
        """Once, with a cluster of its own."""
        if not (small := self.folder / "small").exists():
            if self.tine("cluster", "up", "--cluster", small, "--nodes", 2, "--slots", 1, "--memory", "128M", local=True)["code"] == 0:
                self.tine("cluster", "add", "--cluster", small, "--nodes", 1, local=True, probe="grow a small cluster")
            self.tine("cluster", "down", "--cluster", small, local=True)

    def do_doctor(self):
        self.tine("doctor", "--json", local=True, search_path="/usr/sbin", probe="no etcd")
