"""One node that is up is enough to fetch a run."""

import select
import shutil
import socket
import threading
import time

from harness.build import BUILD


def relay_all_but_the_first(listener, address):
    def relay(client):
        with client, socket.create_connection(address) as node:
            other = {client: node, node: client}
            while data := (side := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                other[side].sendall(data)

    with listener.accept()[0] as first:
        first.recv(1 << 16)
    while True:
        threading.Thread(target=relay, args=listener.accept()[:1], daemon=True).start()


def test_a_run_is_fetched_though_the_only_node_hangs_up_once(start_cluster, tmp_path):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    run, address = cluster.run(BUILD / "examples/hello").result["run"], cluster.node("n0")["address"]
    host, port = address.split(":")
    listener = socket.create_server((host, 0))
    threading.Thread(target=relay_all_but_the_first, args=(listener, (host, int(port))), daemon=True).start()
    shutil.copytree(cluster.dir / "credentials", tmp_path / "user/credentials")
    config = (cluster.dir / "cluster.toml").read_text()
    (tmp_path / "user/cluster.toml").write_text(config.replace(address, f"{host}:{listener.getsockname()[1]}"))
    first, second = (cluster("wait", "--cluster", tmp_path / "user", run) for _ in range(2))
    assert second.code == 0, second
    assert first.code == 0, first


def test_a_node_does_not_hang_up_on_a_client_that_is_about_to_speak(start_cluster):
    host, port = start_cluster(1, "--slots", 1, "--memory", "256M").node("n0")["address"].split(":")
    for _ in range(300):
        began, silent = time.monotonic(), []
        for _ in range(10):
            with socket.create_connection((host, int(port))) as passing:
                passing.send(b"no TLS")
                silent.append(socket.create_connection((host, int(port))))
        closed = select.select(silent, [], [], 0.005)[0]
        assert not closed or time.monotonic() - began > 1  # It may, after some seconds of silence.
        for connection in silent:
            connection.close()
