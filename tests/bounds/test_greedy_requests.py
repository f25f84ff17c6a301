"""No request, and no number of connections, makes a node hold much or shuts others out."""

import contextlib
import resource
import select
import shutil
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import intruder, wire
from harness.cluster import Cluster
from harness.command import TIMEOUT_S
from harness.intruder import GET_BLOBS, OFFER_FILES, PUT_BLOBS, WATCH_RUN, Intruder, Refused, counted, file_ref
from harness.processes import peak_memory_bytes, wait_until
from harness.wire import number

MIB = 1 << 20
TO_N0 = counted([number(0)])
LARGE_OUTPUT = """
#include <tine/tine.h>
#include <numeric>
#include <vector>
int main() {
  std::vector<long> numbers(2 << 20);
  std::iota(numbers.begin(), numbers.end(), 0);
  tine::output("numbers", std::as_bytes(std::span(numbers)));
}
"""
PRINTS_AND_STAYS = """
#include <tine/tine.h>
#include <iostream>
int main() {
  const std::string text(1'900'000, 'x');
  std::cout << text << std::flush, std::cerr << text;
  tine::fork([] { for (volatile int i;;) i = 0; }).join();
}
"""
READS_LIVE = """
#include <tine/tine.h>
#include <cstdlib>
int main() {
  tine::parallel_for(8, [](std::size_t) { if (tine::io::read("live", 0, 2 << 20).size() != 2 << 20) std::abort(); });
}
"""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.up(1, "--slots", 1, "--memory", "128M")
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "mallory")
        yield cluster


@pytest.fixture
def program(compile_program):
    return compile_program("int main() {}")


@pytest.fixture
def zeros(cluster, program, tmp_path):
    """The entry of a run whose input is 128 MiB of zeros, which take two blobs."""
    with open(tmp_path / "zeros", "wb") as file:
        file.truncate(128 * MIB)
    outcome = cluster.run("--cluster", cluster.dir / "users/mallory", "--input", f"zeros={tmp_path / 'zeros'}", program)
    return Intruder(cluster, "mallory").fetch(outcome.result["run"])


@pytest.fixture
def connections():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as stack:
        yield stack
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def count_hung_up(sockets):
    ended = select.poll()
    for one in sockets:
        ended.register(one, select.POLLRDHUP)
    return len(ended.poll(0))


def test_a_record_that_is_too_large_is_not_read(cluster, zeros):
    with pytest.raises(Refused, match="record.* passes 4 MiB"):
        Intruder(cluster, "mallory").submit(intruder.spec(zeros.program), zeros.holders, results=zeros.inputs["zeros"])


def test_an_input_log_that_no_lead_could_hold_is_not_read(cluster, zeros):
    with pytest.raises(Refused, match="input log.* passes a node's 128 MiB"):
        Intruder(cluster, "mallory").submit(intruder.spec(zeros.program, given_log=(1 << 30, bytes(32))), zeros.holders)


def test_a_given_input_log_keeps_to_its_leads_memory(cluster, zeros):
    with contextlib.suppress(Refused):
        spec = intruder.spec(zeros.program, given_log=zeros.inputs["zeros"])
        cluster.wait(Intruder(cluster, "mallory").submit(spec, zeros.holders))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 128 * MIB


def test_one_index_is_not_taken_for_files_of_many_sizes(cluster, zeros):
    size, root = zeros.inputs["zeros"]
    others = [(size - less, root) for less in [*range(1, 50), *range(1 << 16, 50 << 16, 1 << 16), -1]]
    reply = Intruder(cluster, "mallory").ask(wire.RELAY, TO_N0 + number(OFFER_FILES) + counted(map(file_ref, others)))
    _nodes, _size, failed, lacking = reply.numbers(4)
    assert (failed, lacking) == (0, len(others))


def test_a_request_is_bounded_and_is_not_multiplied(cluster, zeros):
    mallory, root = Intruder(cluster, "mallory"), zeros.inputs["zeros"][1]
    with pytest.raises(Refused, match="may not"):
        mallory.ask(wire.RELAY, counted([number(0)] * 16) + number(GET_BLOBS) + counted([root] * 64) + bytes(2))
    with pytest.raises(Refused, match="passes 4 MiB"):
        mallory.ask(wire.RELAY, TO_N0 + number(OFFER_FILES) + counted([file_ref((1, root))] * 200_000))


def test_replies_that_are_not_read_do_not_pile_up(cluster, zeros, program, connections):
    mallory, root = Intruder(cluster, "mallory"), zeros.inputs["zeros"][1]
    four_mib = wire.request(wire.RELAY, TO_N0 + number(GET_BLOBS) + counted([root] * 64) + bytes(2))
    for _ in range(150):
        connection = connections.enter_context(mallory.dial())
        connection.sendall(wire.frame(wire.HELLO, wire.LEVELS) + four_mib)
        with connection.makefile("rb") as stream:
            while (header := stream.read(10))[0] != wire.REPLY:
                stream.read(int.from_bytes(header[2:6], "little"))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 300 * MIB
    assert cluster.run(program).code == 0


def test_a_crowd_of_clients_that_read_their_replies_is_not_hung_up_on(cluster, compile_program, tmp_path):
    run = cluster.run(compile_program(LARGE_OUTPUT)).result["run"]

    def fetch(client):
        outcome = cluster("wait", run, "--out", tmp_path / f"out{client}")
        shutil.rmtree(tmp_path / f"out{client}", ignore_errors=True)
        return outcome

    with ThreadPoolExecutor(100) as crowd:
        assert [outcome for outcome in crowd.map(fetch, range(100)) if outcome.code != 0] == []


def test_a_request_that_is_too_large_is_not_held(cluster):
    with contextlib.suppress(Refused, IndexError):  # The second, if it is hung up on.
        Intruder(cluster, "mallory").ask(wire.RELAY, TO_N0 + number(PUT_BLOBS) + counted([number(120 * MIB) + bytes(120 * MIB)]))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 128 * MIB


def test_many_large_requests_at_once_wait_their_turn(cluster, program):
    mallory, everyone = Intruder(cluster, "mallory"), threading.Barrier(100)
    request = wire.request(wire.RELAY, TO_N0 + number(PUT_BLOBS) + counted([number(1 << 16) + bytes(1 << 16)] * 60))

    def ask(_):
        with mallory.dial() as connection, connection.makefile("rb") as stream:
            connection.sendall(wire.frame(wire.HELLO, wire.LEVELS))
            everyone.wait(TIMEOUT_S)
            connection.sendall(request)
            while (header := stream.read(10))[0] != wire.REPLY:
                stream.read(int.from_bytes(header[2:6], "little"))

    with ThreadPoolExecutor(100) as crowd:
        list(crowd.map(ask, range(100)))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 128 * MIB
    assert cluster.run(program).code == 0


def test_tasks_read_more_of_a_live_file_at_once_than_one_request_holds(start_cluster, compile_program, tmp_path):
    (tmp_path / "live").write_bytes(b"x" * 2 * MIB)
    outcome = start_cluster(1, "--slots", 8, "--memory", "1G").run("--live", f"live={tmp_path / 'live'}", compile_program(READS_LIVE))
    assert outcome.code == 0


def test_offers_of_files_that_never_come_do_not_pile_up(cluster, program):
    mallory = Intruder(cluster, "mallory")
    for first in range(0, 1 << 20, 1 << 15):
        files = [file_ref((1, place.to_bytes(32))) for place in range(first, first + (1 << 15))]
        mallory.ask(wire.RELAY, TO_N0 + number(OFFER_FILES) + counted(files))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 80 * MIB
    assert cluster.run(program).code == 0


def test_a_crowd_that_watches_one_run_shares_its_text(cluster, compile_program, connections):
    run = cluster.submit("--cluster", cluster.dir / "users/mallory", compile_program(PRINTS_AND_STAYS))
    mallory = Intruder(cluster, "mallory")
    from_the_start = TO_N0 + number(WATCH_RUN) + number(int(run, 16)) + bytes(5)
    wait_until(lambda: len(mallory.ask(wire.RELAY, from_the_start).read()) > 3 * MIB, "it has printed")
    crowd = []
    for _ in range(150):
        crowd.append(connections.enter_context(mallory.dial()))
        crowd[-1].sendall(wire.frame(wire.HELLO, wire.LEVELS))
    for connection in crowd:
        connection.sendall(wire.request(wire.RELAY, from_the_start))
    for connection in crowd:
        with connection.makefile("rb") as stream:
            while (header := stream.read(10))[0] != wire.REPLY:
                stream.read(int.from_bytes(header[2:6], "little"))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 128 * MIB


def test_requests_that_are_not_finished_do_not_pile_up(cluster, connections):
    mallory = Intruder(cluster, "mallory")
    unfinished = wire.frame(wire.HELLO, wire.LEVELS) + wire.frame(wire.REQUEST, bytes(30 * MIB))[:-1]
    sockets = [connections.enter_context(mallory.dial()) for _ in range(4)]
    for one in sockets:
        with contextlib.suppress(OSError):
            one.sendall(unfinished)
    wait_until(lambda: count_hung_up(sockets) >= 2, "the node keeps 64 MiB at most", 20)


def test_silent_strangers_shut_nobody_out(cluster, connections):
    mallory = Intruder(cluster, "mallory")
    silent = [connections.enter_context(wire.dial(mallory.address, tls=False)) for _ in range(2200)]
    wait_until(lambda: count_hung_up(silent) > 0, "the port is full")
    mallory.ask(wire.LIST_RUNS)


KEEPS_DIALLING = """
import resource, selectors, socket, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
host, port = sys.argv[1].rsplit(":", 1)
held, end = selectors.DefaultSelector(), time.monotonic() + 18
while time.monotonic() < end:
    while len(held.get_map()) < 2100:
        held.register(socket.create_connection((host, int(port))), selectors.EVENT_READ)
    time.sleep(0.02)
    for closed, _ in held.select(0):
        held.unregister(closed.fileobj).fileobj.close()
"""
BEGINS_HANDSHAKES = """
import contextlib, resource, select, socket, ssl, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
host, port = sys.argv[1].rsplit(":", 1)
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent := ssl.MemoryBIO(), server_hostname="n0").do_handshake()
hello, held, ended = sent.read(), {}, select.poll()
for turn in range(10_000):
    while len(held) < 1800:
        one = socket.create_connection((host, int(port)), source_address=(sys.argv[2], 0))
        one.send(hello)
        held[one.fileno()] = one
        ended.register(one, select.POLLRDHUP)
    if turn == 0:
        print(flush=True)
    time.sleep(0.02)
    for closed, _ in ended.poll(0):
        ended.unregister(closed)
        held.pop(closed).close()
"""


def test_strangers_who_keep_dialling_hold_no_job_up(start_cluster, program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "128M")
    cluster.run(program)
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes():
            stranger = stack.enter_context(subprocess.Popen([sys.executable, "-c", KEEPS_DIALLING, node["address"]]))
            stack.callback(stranger.kill)
        for _ in range(30):
            assert cluster.run(program, timeout_s=10).code == 0


@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2"], ids=["on_the_users_host", "elsewhere"])
def test_strangers_who_begin_handshakes_shut_nobody_out(cluster, program, host):
    node = cluster.node("n0")
    with subprocess.Popen([sys.executable, "-c", BEGINS_HANDSHAKES, node["address"], host], stdout=subprocess.PIPE) as stranger:
        try:
            stranger.stdout.readline()
            for _ in range(3):
                assert cluster.run(program).code == 0
            assert stranger.poll() is None
        finally:
            stranger.kill()
    assert peak_memory_bytes(node["pid"]) < 80 * MIB


def test_strangers_cannot_keep_many_connections_to_etcd(cluster, program, connections):
    address = tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"][0]["client"]
    strangers = [connections.enter_context(wire.dial(address, tls=False)) for _ in range(2500)]
    wait_until(lambda: len(strangers) - count_hung_up(strangers) <= 1500, "the rest are hung up on", 20)
    assert cluster.run(program).code == 0
