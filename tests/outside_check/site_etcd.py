"""An etcd such as a site runs: default settings, and each member on a host of its own."""

import shutil
import signal
import subprocess
import time


class SiteMember:
    def __init__(self, name, address, enter, folder):
        self.name, self.address, self.enter, self.disk = name, address, enter, folder / name
        self.url, self.peer = f"http://{address}:2379", f"http://{address}:2380"
        self.process = None

    def kill(self):
        self.process.kill()
        self.process.wait()


class SiteEtcd:
    def __init__(self, folder, router, count):
        self._folder, self._token = folder, 0
        folder.mkdir()
        self.members = [SiteMember(f"e{index}", *router.attach(210 + index), folder) for index in range(count)]
        self._urls = {f"http://127.0.0.{index + 1}:2379": member.url for index, member in enumerate(self.members)}
        self.flags = ["--etcd", ",".join(self._urls)]
        self.start(self.members)
        self.wait_until_healthy()

    def write_endpoints(self, cluster_dir):
        """`init` takes an etcd without certificates only on the loopback."""
        for file in cluster_dir.glob("**/cluster.toml"):
            for given, real in self._urls.items():
                file.write_text(file.read_text().replace(given, real))

    def _founding(self, member):
        founders = ",".join(f"{other.name}={other.peer}" for other in self.members)
        return f"""--name {member.name} --data-dir {member.disk} --initial-advertise-peer-urls {member.peer}
            --initial-cluster {founders} --initial-cluster-token token{self._token}""".split()

    def _control(self, *words, member=None):
        endpoints = ",".join(m.url for m in ([member] if member else self.members))
        return subprocess.run(["etcdctl", "--endpoints", endpoints, *words], capture_output=True).returncode == 0

    def start(self, members):
        for member in members:
            urls = f"--listen-client-urls {member.url} --advertise-client-urls {member.url} --listen-peer-urls {member.peer}"
            with open(self._folder / f"{member.name}.log", "a") as log:
                command = [*member.enter, "etcd", *self._founding(member), *urls.split()]
                member.process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self):
        for member in self.members:
            member.kill()

    def wait_until_healthy(self):
        assert any(self._control("endpoint", "health") or time.sleep(0.5) for _ in range(60)), "the site's etcd is not up"

    def back_up(self):
        """Both as a snapshot, and as each member's files at one moment."""
        assert any(self._control("snapshot", "save", self._folder / "snapshot", member=member) for member in self.members)
        for member in self.members:
            member.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for member in self.members:
            shutil.rmtree(old := member.disk.with_suffix(".old"), ignore_errors=True)
            subprocess.run(["cp", "-aT", "--sparse=always", member.disk, old], check=True)
        for member in self.members:
            member.process.send_signal(signal.SIGCONT)

    def go_back(self, how):
        """While it is stopped. `how`: snapshot, snapshot_and_new_token, files or empty."""
        self._token += how == "snapshot_and_new_token"
        for member in self.members:
            shutil.rmtree(member.disk)
            if how == "files":
                member.disk.with_suffix(".old").rename(member.disk)
            elif how != "empty":
                assert self._control("snapshot", "restore", self._folder / "snapshot", *self._founding(member))
