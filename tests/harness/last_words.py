"""What a failed test's commands and nodes said last. The folder of a test that fails in CI is not kept."""

from pathlib import Path


def last_words(folder: Path) -> list[tuple[str, str]]:
    """Sections for pytest's report."""
    said = sorted((file for file in folder.glob("*/tmp*/stderr") if file.stat().st_size), key=lambda file: file.stat().st_mtime)
    logged = sorted(line for log in folder.glob("*/cluster/nodes/*/log") for line in _end_of(log, 4000).splitlines()[1:])
    sections = [
        ("stderr of the last commands", "\n".join(_end_of(file, 600) for file in said[-4:])),
        ("the nodes' last lines", "\n".join(line[:250] for line in logged[-15:])),
    ]
    return [(title, text) for title, text in sections if text]


def _end_of(file: Path, size: int) -> str:
    with file.open("rb") as stream:
        stream.seek(max(0, file.stat().st_size - size))
        return stream.read(size).decode(errors="replace")
