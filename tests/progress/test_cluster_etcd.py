"""A member of etcd rejoins under no id but its new one, and keeps a log that is sound."""

import contextlib
import http.client
import http.server
import json
import ssl
import threading
import tomllib
from pathlib import Path

import pytest

from harness.disks import can_mount, fill
from harness.processes import wait_until


class Members:
    """The members of a new cluster. A new etcd asks `first` who it is, and `last` is the one to rejoin."""

    VOTES = "etcd's member votes"

    def __init__(self, cluster):
        self._cluster = cluster
        self._credentials = cluster.dir / "nodes/n0/credentials"
        seats = tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"]
        self.first, self.witness, *_, self.last = sorted(seats, key=lambda seat: seat["peer"])

    def ask(self, address, path, request=None):
        """Returns the headers and the body of the answer."""
        connection = http.client.HTTPSConnection(address, context=self._context(ssl.PROTOCOL_TLS_CLIENT))
        with contextlib.closing(connection):
            connection.request("POST" if request else "GET", path, request and json.dumps(request))
            response = connection.getresponse()
            return response.getheaders(), response.read()

    def log_since(self, words):
        """What the last has logged after it last logged these."""
        _, found, rest = (self._cluster.dir / f"nodes/{self.last['node']}/log").read_text().rpartition(words)
        return rest if found else ""

    def listing(self):
        return self.ask(self.witness["peer"], "/members")

    def rejoin_last(self, first_listing):
        """Empties the last, and starts it. An impostor of the first answers its first question with first_listing()."""
        self._cluster.kill(self.first["node"])
        self._cluster.destroy(self.last["node"])
        answered = threading.Event()

        class Impostor(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path != "/members" or answered.is_set():
                    return self.send_error(503)
                headers, body = first_listing()
                self.send_response_only(200)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)
                answered.set()

            def log_message(self, *_):
                pass

        host, port = self.first["peer"].split(":")
        with http.server.ThreadingHTTPServer((host, int(port)), Impostor) as server:
            # Every other member keeps dialling it too. If the new one waited behind those, it would ask elsewhere.
            server.socket.listen(1024)
            server.socket = self._context(ssl.PROTOCOL_TLS_SERVER).wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
            threading.Thread(target=server.serve_forever).start()
            try:
                self._cluster.restart(self.last["node"])
                wait_until(lambda: self.VOTES in self.log_since("rejoining"), "it votes")
            finally:
                server.shutdown()
        assert answered.is_set()

    def _context(self, protocol):
        context = ssl.SSLContext(protocol)
        context.check_hostname = False
        context.load_verify_locations(self._credentials / "node-authority.pem")
        context.load_cert_chain(self._credentials / "identity.pem")
        return context


def test_a_member_that_is_behind_cannot_give_an_empty_one_its_old_id(start_cluster):
    cluster = start_cluster(5, "--slots", 1)
    members = Members(cluster)
    stale = members.listing()
    old_id = next(entry["id"] for entry in json.loads(stale[1]) if entry["name"] == members.last["node"])
    members.rejoin_last(lambda: stale)
    output = Path(cluster.node(members.last["node"])["data_dir"], "etcd/output").read_text()
    assert f'"local-member-id":"{old_id:x}"' not in output
    assert "giving up" not in cluster.node_logs()


def test_a_learner_that_is_removed_before_it_knows_any_peer_starts_over(start_cluster):
    cluster = start_cluster(5, "--slots", 1)
    members = Members(cluster)

    def list_and_remove():
        def with_learner():
            listing = members.listing()
            return next(((listing, entry["id"]) for entry in json.loads(listing[1]) if entry.get("isLearner")), None)

        listing, learner = wait_until(with_learner, "the witness lists the learner")
        members.ask(members.witness["client"], "/v3/cluster/member/remove", {"ID": str(learner)})
        return listing

    members.rejoin_last(list_and_remove)
    assert "does not catch up" not in cluster.node_logs()


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_full_disk_is_no_reason_to_give_up_a_log(small_disks):
    members = Members(small_disks)
    node = small_disks.node(members.last["node"])
    filler = fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}"))

    def has_failed_three_times():
        fill(filler.parent)  # etcd and the vault give up space that they had reserved, and then etcd votes again.
        failures = members.log_since(members.VOTES).count("etcd has ended")
        for _ in range(8 if failures == 0 else 0):
            members.ask(members.witness["client"], "/v3/kv/put", {"key": "AAAA", "value": "A" * 1_000_000})
        return failures >= 3

    wait_until(has_failed_three_times, "etcd fails three times running")
    filler.unlink()
    wait_until(lambda: members.VOTES in members.log_since("etcd has ended"), "it votes again")
    assert "giving up" not in small_disks.node_logs()
