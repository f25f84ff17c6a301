"""Types at a shell through a terminal, and serves a socket that has a path."""

import asyncio
import os
import pty
import signal
import termios


def read_until(terminal: int, end: bytes) -> bytes:
    text = b""
    while not text.endswith(end):
        text += os.read(terminal, 1)
    return text


child, terminal = pty.fork()
if child == 0:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # A suite that runs in the background has it ignored.
    os.execlp("sh", "sh", "-c", 'read -r line; echo "got $line"; stty size; echo ready; exec cat')
termios.tcsetwinsize(terminal, (24, 80))
os.write(terminal, b"helo\x7flo\r")
print(read_until(terminal, b"ready\r\n"))
os.write(terminal, b"\x03")
print(os.waitpid(child, 0)[1])


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write((await reader.readline()).upper())
    writer.close()


async def ask() -> None:
    async with await asyncio.start_unix_server(answer, "socket"):
        reader, writer = await asyncio.open_unix_connection("socket")
        writer.write(b"halt\n")
        print(await reader.read())


asyncio.run(ask())
