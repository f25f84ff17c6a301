"""Looking into a cluster's etcd, and damaging it."""

import base64
import contextlib
import http.client
import json
import ssl
import tomllib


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
