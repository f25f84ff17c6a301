"""A relay between a client and its cluster that can lose a reply."""

import contextlib
import re
import select
import shutil
import socket
import threading


class Relay:
    """`folder` is a copy of the cluster's client configuration in which each node's address leads through here."""

    def __init__(self, cluster):
        self.folder = cluster.new_folder()
        self._turns_left = None
        self._listeners = []
        shutil.copytree(cluster.dir / "credentials", self.folder / "credentials")
        config = (cluster.dir / "cluster.toml").read_text()
        for node in cluster.nodes():
            host, port = node["address"].split(":")
            listener = socket.create_server((host, 0))
            self._listeners.append(listener)
            config = re.sub(f'"{node["address"]}"', f'"{host}:{listener.getsockname()[1]}"', config)
            threading.Thread(target=self._accept, args=(listener, (host, int(port))), daemon=True).start()
        (self.folder / "cluster.toml").write_text(config)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def lose_reply(self, number):
        """Closes the connection in place of passing on that reply, counted from now and from 1."""
        self._turns_left = number

    @property
    def has_lost_reply(self):
        return self._turns_left <= 0

    def _accept(self, listener, address):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(listener.accept()[0], address), daemon=True).start()

    def _carry(self, client, address):
        with contextlib.suppress(OSError), client, socket.create_connection(address) as node:
            last_speaker = node
            while True:
                speaker = select.select([client, node], [], [])[0][0]
                if not (data := speaker.recv(1 << 16)):
                    return
                if speaker is node and last_speaker is client:
                    self._turns_left -= 1
                    if self._turns_left == 0:
                        return
                (client if speaker is node else node).sendall(data)
                last_speaker = speaker
