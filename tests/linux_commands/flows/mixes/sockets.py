"""A server on a socket with a path, which hands its client a pipe and the port of a datagram socket."""

import os
import socket

server = socket.socket(socket.AF_UNIX)
server.bind("bridge")
server.listen()
if os.fork() == 0:
    client = socket.socket(socket.AF_UNIX)
    client.connect("bridge")
    port, (pipe,), _, _ = socket.recv_fds(client, 100, 1)
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for number in range(200):
        sender.sendto(b"%d" % number, ("127.0.0.1", int(port)))
        client.recv(1)
    os.write(pipe, b"through the pipe")
    os._exit(0)

connection, _ = server.accept()
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", 0))
reader, writer = os.pipe()
socket.send_fds(connection, [b"%d" % receiver.getsockname()[1]], [writer])
total = 0
for _ in range(200):
    total += int(receiver.recv(100))
    connection.send(b".")
print(total, os.read(reader, 100).decode(), os.wait()[1], connection.recv(1))
os.unlink("bridge")
