"""Small images for tests that are commands, each packed once; and a reader of images that shares no code with Tine."""

import re
import shutil
import stat
import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

from harness.build import TINE, shared_folder


def libraries_of(files: list[str]) -> set[str]:
    return set(re.findall(r"(/\S+) \(0x", subprocess.run(["ldd", *files], capture_output=True, text=True).stdout))


def image_of(*programs: str, paths: tuple[str, ...] = ()) -> Path:
    """With /bin/sh, those programs of /usr/bin, those files and folders, and the shared libraries of them all."""
    files = ["/bin/sh", *(shutil.which(program, path="/usr/bin") or program for program in programs)]
    inner = [str(file) for path in paths for file in Path(path).rglob("*") if file.is_file() and file.stat().st_mode & 0o111]
    with shared_folder("image", files, paths) as folder:
        image = Path(folder) / "tools.img"
        if not image.exists():
            subprocess.run([TINE, "image", "-o", image, *files, *paths, *sorted(libraries_of(files + inner))], check=True)
        return image


def shell_image() -> Path:
    return image_of("cat", "env", "ln", "ls", "mkdir", "nproc", "od", "rm", "stat")


class Entry(NamedTuple):
    mode: int
    time_ns: int
    contents: bytes  # Of a file, or the target of a link.


def read_image(image: Path) -> dict[str, Entry]:
    """By absolute path, as docs/formats/image.md describes it."""
    data = image.read_bytes()
    magic, version, count, text_bytes, image_bytes, newest_ns = struct.unpack_from("<8sIIQQQ", data)
    assert (magic, version, image_bytes) == (b"tine-img", 1, len(data))
    rows = list(struct.iter_unpack("<IHHQQQ", data[40:40 + 32 * count]))
    text = data[40 + 32 * count:][:text_bytes]
    assert newest_ns == max(row[3] for row in rows)
    folders, entries = {0: Path("/")}, {}
    for number, (name_offset, name_bytes, mode, time_ns, start, size) in enumerate(rows):
        path = folders[number] / text[name_offset:name_offset + name_bytes].decode(errors="surrogateescape")
        if stat.S_ISDIR(mode):
            folders |= dict.fromkeys(range(start, start + size), path)
        assert not stat.S_ISREG(mode) or size == 0 or start % (65536 if size >= 65536 else 4096) == 0
        source = data if stat.S_ISREG(mode) else text if stat.S_ISLNK(mode) else b""
        entries[str(path)] = Entry(mode, time_ns, source[start:start + size])
    return entries
