"""Measures the wire: every machine sends to all the others at once, and prints the MB a second that it received.

Start it on all of them within a few seconds, with the same list of hosts.
"""

import argparse
import contextlib
import os
import socket
import threading
import time

CHUNK_BYTES = 1 << 20
WARM_UP_S = 2
LONGEST_WAIT_S = 60


def send(host: str, port: int) -> None:
    chunk = os.urandom(CHUNK_BYTES)
    while True:
        with contextlib.suppress(OSError), socket.create_connection((host, port)) as link:
            while True:
                link.sendall(chunk)
        time.sleep(0.1)


def receive(link: socket.socket, received: list[int], peer: int) -> None:
    chunk = bytearray(CHUNK_BYTES)
    with contextlib.suppress(OSError):
        while size := link.recv_into(chunk):
            received[peer] += size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--others", required=True, type=lambda text: text.split(","), metavar="HOST,...")
    parser.add_argument("--port", type=int, default=7419)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    received = [0] * len(options.others)
    with socket.create_server(("", options.port), backlog=len(options.others)) as server:
        server.settimeout(LONGEST_WAIT_S)
        for host in options.others:
            threading.Thread(target=send, args=(host, options.port), daemon=True).start()
        for peer in range(len(options.others)):
            threading.Thread(target=receive, args=(server.accept()[0], received, peer), daemon=True).start()
        time.sleep(WARM_UP_S)
        before, began = sum(received), time.monotonic()
        time.sleep(options.seconds)
        print(f"{(sum(received) - before) / (time.monotonic() - began) / 1e6:.0f} MB/s", flush=True)
        time.sleep(WARM_UP_S)  # The others may still be measuring.


if __name__ == "__main__":
    main()
