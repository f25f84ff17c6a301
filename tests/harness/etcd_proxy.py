"""A proxy in front of a site's etcd, which hides its restarts: it never closes a client's connection."""

import contextlib
import select
import socket
import threading
import time

from harness.processes import wait_until


class HidingProxy:
    def __init__(self, url):
        self.holds_up = lambda request: False  # Such a request waits for as long as this says so.
        self.delay_s = lambda reply: 0
        host, port = url.removeprefix("http://").split(":")
        self._etcd, self._listener = (host, int(port)), socket.create_server((host, 0))
        self.url = f"http://{host}:{self._listener.getsockname()[1]}"

    def __enter__(self):
        threading.Thread(target=self._accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(self._listener.accept()[0],), daemon=True).start()

    def _dial(self):
        def connect():
            with contextlib.suppress(ConnectionRefusedError):
                return socket.create_connection(self._etcd)

        return wait_until(connect, "etcd is back")

    def _carry(self, client):
        """A watch whose server has gone just falls silent."""
        server = None
        with contextlib.suppress(OSError, AssertionError), client:
            while True:
                if select.select([client, server] if server else [client], [], [])[0][-1] is client:
                    if not (request := client.recv(1 << 16)):
                        return
                    wait_until(lambda: not self.holds_up(request), "a request is let through")
                    (server := server or self._dial()).sendall(request)
                    continue
                reply = b""
                with contextlib.suppress(OSError):
                    reply = server.recv(1 << 16)
                time.sleep(self.delay_s(reply))
                client.sendall(reply)
                server = server if reply else None
