"""A site's etcd may be of another version, or behind a proxy. No reply but a success is taken for an answer."""

import contextlib
import http.client
import http.server
import json
import threading

import pytest

from harness.build import REPO
from harness.etcd import SiteEtcd

REFUSALS = {
    "as etcd 3.6 words it": (429, {"code": 8, "message": "etcdserver: too many requests"}),
    "of an unknown path": (404, {"code": 5, "message": "Not Found"}),
    "from a proxy": (503, {"status": "no healthy upstream"}),
    "with the status of a success": (200, {"status": "down for maintenance"}),
}


class Front(http.server.ThreadingHTTPServer):
    """Passes calls on to etcd. While `refusal` is set, that is the reply to every transaction."""

    def __init__(self, etcd_url):
        self.etcd, self.refusal, self.hosts = etcd_url.removeprefix("http://"), None, set()
        super().__init__((self.etcd.split(":")[0], 0), Handler)
        self.address = "{}:{}".format(*self.server_address)

    def handle_error(self, *_):
        """Nodes hang up when they like."""


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        self.server.hosts.add(self.headers["Host"])
        request = self.rfile.read(int(self.headers["Content-Length"]))
        if (refusal := self.server.refusal) and self.path.endswith("kv/txn"):
            return self.reply(refusal[0], [json.dumps(refusal[1]).encode()])
        with contextlib.closing(http.client.HTTPConnection(self.server.etcd)) as etcd:
            etcd.request("POST", self.path, request)
            response = etcd.getresponse()
            self.reply(response.status, iter(response.readline, b""))

    def reply(self, status, lines):
        self.send_response(status)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for line in lines:
            self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
        self.wfile.write(b"0\r\n\r\n")

    def log_message(self, *_):
        pass


@pytest.fixture
def front(tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site, Front(site.urls[0]) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("refusal", REFUSALS)
def test_a_refusal_is_not_taken_for_an_empty_table(front, start_cluster, compile_program, refusal):
    cluster = start_cluster(3, "--slots", 1, "--etcd", f"http://{front.address}")
    run = cluster.run(compile_program(REPO / "tests/faults/neighbours.cc"), "--", 1, 2, 1).result["run"]
    front.refusal = REFUSALS[refusal]
    listed = cluster("ls")
    front.refusal = None
    assert listed.code == 4 and list(REFUSALS[refusal][1].values())[-1] in listed.stderr, listed
    assert cluster.wait(run).code == 0


def test_a_request_names_the_host_that_it_is_for(front, start_cluster):
    start_cluster(3, "--slots", 1, "--etcd", f"http://{front.address}")
    assert front.hosts == {front.address}
