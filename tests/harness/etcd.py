"""Looking into a cluster's etcd, and damaging it; and an etcd such as a site might run."""

import base64
import contextlib
import http.client
import json
import random
import shutil
import ssl
import subprocess
import tomllib
import urllib.request

from harness.processes import wait_until


class Member:
    """The member of etcd that a node of a cluster on this host runs."""

    def __init__(self, cluster, node_id):
        seats = tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"]
        self._address = next(seat["client"] for seat in seats if seat["node"] == node_id)
        self._folder = cluster.dir / "nodes" / node_id

    def call(self, method, **fields):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(self._folder / "credentials/node-authority.pem")
        context.load_cert_chain(self._folder / "credentials/identity.pem")
        request = {name: base64.b64encode(v).decode() if isinstance(v, bytes) else v for name, v in fields.items()}
        with contextlib.closing(http.client.HTTPSConnection(self._address, context=context)) as connection:
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            return json.load(connection.getresponse())

    def get(self, key):
        """The key and the value, as this member has them."""
        (found,) = self.call("kv/range", key=key)["kvs"]
        return base64.b64decode(found["key"]), base64.b64decode(found.get("value", ""))

    def put(self, key, value):
        self.call("kv/put", key=key, value=value)

    def flip(self, found, offset):
        """Flips the lowest bit at `offset` from each place in its database that has these bytes. Returns how many."""
        with open(self._folder / "data/etcd/data/member/snap/db", "r+b", buffering=0) as file:
            stored, at, places = file.read(), -1, 0
            while (at := stored.find(found, at + 1)) >= 0:
                file.seek(at + offset)
                file.write(bytes([stored[at + offset] ^ 1]))
                places += 1
        return places


def key_of(run):
    return f"/tine/runs/{int(run, 16) % 8}/{run}".encode()


class SiteEtcd:
    """Members with etcd's default settings, on an address of their own. `flags` tells `tine cluster` of them."""

    def __init__(self, folder, members=1, tls=False):
        self._folder, self._processes = folder, {}
        folder.mkdir()
        self._host = "127.{}.{}.{}".format(*(random.SystemRandom().randint(1, 254) for _ in range(3)))
        self.urls = [f"{'https' if tls else 'http'}://{self._host}:{21000 + i}" for i in range(members)]
        self.advertised_urls = self.urls
        self._peers = [f"http://{self._host}:{22000 + i}" for i in range(members)]
        self._tls_files = {}
        if tls:
            self._tls_files = {"cacert": folder / "ca.pem", "cert": folder / "client.pem", "key": folder / "client.key"}
            self._certify("ca")
            for name in "server", "client":
                self._certify(name, "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", f"subjectAltName=IP:{self._host}")
        self.flags = ["--etcd", ",".join(self.urls), *(f"--etcd-{name}={file}" for name, file in self._tls_files.items())]

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        for member in list(self._processes):
            self.kill(member)
        shutil.rmtree(self._folder)

    def start(self, *members):
        """Those that are not running, of `members` if any are given."""
        members = members or range(len(self.urls))
        founders = ",".join(f"m{i}={peer}" for i, peer in enumerate(self._peers))
        tls = "--cert-file server.pem --key-file server.key --trusted-ca-file ca.pem --client-cert-auth"
        for i in set(members) - set(self._processes):
            flags = f"""--name m{i} --listen-client-urls {self.urls[i]} --advertise-client-urls {self.advertised_urls[i]}
                --listen-peer-urls {self._peers[i]} --initial-advertise-peer-urls {self._peers[i]}
                --initial-cluster {founders} {tls if self._tls_files else ""}"""
            with open(self._folder / f"m{i}.log", "a") as log:
                self._processes[i] = subprocess.Popen(["etcd", *flags.split()], cwd=self._folder, stdout=log, stderr=log)
        wait_until(lambda: self._control("endpoint", "health", members=members).returncode == 0, "the site's etcd is up")

    def kill(self, member):
        self._processes[member].kill()
        self._processes.pop(member).wait()

    def data_dir(self, member):
        return self._folder / f"m{member}.etcd"

    def damage(self, member, found):
        """Flips a bit of each copy of these bytes in the member's database, once all that it was sent is there."""
        database = self.data_dir(member) / "member/snap/db"
        assert self._control("put", "a marker", "").returncode == 0
        wait_until(lambda: b"a marker" in database.read_bytes(), "all is in the database")
        with open(database, "r+b", buffering=0) as file:
            stored, at = file.read(), -1
            while (at := stored.find(found, at + 1)) >= 0:
                file.seek(at)
                file.write(bytes([stored[at] ^ 1]))

    def damage_value(self, key_end, wrong_bytes=1):
        """Writes the value of the key that ends so again, with one bit flipped in so many bytes. Not with TLS."""
        key = base64.b64encode(next(key for key in self.keys() if key.encode().endswith(key_end)).encode()).decode()
        call = lambda method, **fields: json.load(urllib.request.urlopen(f"{self.urls[0]}/v3/kv/{method}", json.dumps(fields).encode()))
        value = bytearray(base64.b64decode(call("range", key=key)["kvs"][0]["value"]))
        for offset in range(wrong_bytes):
            value[len(value) // 2 + offset] ^= 1
        call("put", key=key, value=base64.b64encode(value).decode())

    def back_up(self):
        """For an etcd of one member, as is `restore`."""
        assert self._control("snapshot", "save", self._folder / "backup").returncode == 0

    def restore(self):
        self.kill(0)
        shutil.rmtree(self.data_dir(0))
        founding = ["--name", "m0", "--initial-cluster", f"m0={self._peers[0]}", "--initial-advertise-peer-urls", self._peers[0]]
        restored = self._control("snapshot", "restore", self._folder / "backup", "--data-dir", self.data_dir(0), *founding)
        assert restored.returncode == 0, restored
        self.start()

    def copy_files(self):
        """Of three members, as they run: a pause could cause an election. No database is later than any log."""
        for part in "snap", "wal":
            for member in range(3):
                copy = self._folder / f"copy{member}/member"
                copy.mkdir(parents=True, exist_ok=True)
                subprocess.run(["cp", "-a", self.data_dir(member) / "member" / part, copy], check=True)

    def put_files_back(self):
        for member in range(3):
            self.kill(member)
            shutil.rmtree(self.data_dir(member))
            (self._folder / f"copy{member}").rename(self.data_dir(member))
        # A leader that the first two chose could lack what the third has committed, and the third would never follow it.
        self.start(1, 2)
        self.start()

    def hand_over(self):
        """Has another member lead, in the next term."""
        statuses = [member["Status"] for member in json.loads(self._control("endpoint", "status", "-w", "json").stdout)]
        follower = next(one["header"]["member_id"] for one in statuses if one["header"]["member_id"] != one["leader"])
        assert self._control("move-leader", f"{follower:x}").returncode == 0

    def set_full(self, is_full):
        """Raises or ends the alarm with which it takes no write. Not with TLS."""
        request = {"action": "ACTIVATE" if is_full else "DEACTIVATE", "alarm": "NOSPACE", "memberID": 1}
        urllib.request.urlopen(f"{self.urls[0]}/v3/maintenance/alarm", json.dumps(request).encode()).close()

    def compact(self):
        """Leaves one version of each key in its database."""
        revision = json.loads(self._control("get", "any", "-w", "json").stdout)["header"]["revision"]
        assert self._control("compact", str(revision), "--physical").returncode == 0
        assert self._control("defrag").returncode == 0

    def put(self, key, value):
        assert self._control("put", key, value).returncode == 0

    def delete(self, key):
        assert self._control("del", key).returncode == 0

    def keys(self):
        return self._control("get", "", "--prefix", "--keys-only").stdout.split()

    def _control(self, *words, members=()):
        urls = [self.urls[member] for member in members] or self.urls
        files = (f"--{name}={file}" for name, file in self._tls_files.items())
        return subprocess.run(["etcdctl", "--endpoints", ",".join(urls), *files, *words], capture_output=True, text=True)

    def _certify(self, name, *flags):
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /O={name} -keyout {name}.key -out {name}.pem"
        subprocess.run([*command.split(), *flags], cwd=self._folder, check=True, capture_output=True)
