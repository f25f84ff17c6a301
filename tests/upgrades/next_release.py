"""Builds a `tine` such as the next release might be: it has one more level, and its records have more fields.

Only the objects that the edits reach are compiled again, without optimisation. The rest come from the build.
"""

import fcntl
import re
import subprocess
from pathlib import Path

from harness.build import BUILD, REPO

FOLDER = BUILD / "next-release"


def gains(struct: str, member: str, name: str) -> tuple[str, str]:
    """An edit that appends a field to a struct, as docs/formats/encoding.md says."""
    return (rf"(?s)(struct {struct} {{.*?)(TINE_FIELDS.*?TINE_ADDED_FIELDS\([^)]+)\)", rf"\1{member} {name};\n\2, {name})")


# For each file, patterns and their replacements.
EDITS = {
    "base/level.cc": [
        (r"(LevelRow\{[^}]*\},)\n\};", r"\1 LevelRow{Level{100}, abi::kRulesVersion}};"),
        (r"return TINE_VERSION", r'return TINE_VERSION "+next"'),
    ],
    "cluster/catalog/run_entry.h": [gains("RunEntry", "std::string", "note"), gains("RunEntry", "std::vector<Part>", "first_parts")],
    # `tine ls` shows the note after the run's name.
    "cluster/catalog/run_entry.cc": [(r"RunEntry::Summary\(\) const \{", r"\g<0> RunSpec spec = this->spec; spec.name += note;")],
    "cluster/node/user_service.cc": [
        (r"entry\.level = .*;", r'\g<0> entry.note = fmt::format(" (noted at level {})", std::to_underlying(entry.level));'),
        (r"entry\.parts = .*;", r"\g<0> entry.first_parts = entry.parts;"),
    ],
    "cluster/node/task_services.cc": [
        (r"(?s)(struct TicketContext \{.*?)(TINE_FIELDS\(.*?\))", r"\1 std::uint64_t version = 0; \2 TINE_ADDED_FIELDS(version)"),
        (r"TicketContext context\{.*;", r"\g<0> context.version = entry.version;"),
    ],
    # Each result says which process made it, so no two attempts at a task give the same bytes.
    "compute/engine/answer.cc": [
        (r"\A", "#include <unistd.h>\n"),
        (r"(?s)(PackResult\(const TaskResult&) result(.*?\{)",
         r"\1 made\2 TaskResult result = made; result.unknown_fields = UnknownFields(Encode(100U, Encode(getpid())));"),
    ],
}


def _ninja(folder: Path, *arguments: str) -> str:
    done = subprocess.run(["ninja", "-C", str(folder), *arguments], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def _write_if_changed(file: Path, text: str) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    if not file.exists() or file.read_text() != text:
        file.write_text(text)


def _edit_sources() -> None:
    for name, edits in EDITS.items():
        text = (REPO / "src" / name).read_text()
        for pattern, replacement in edits:
            text, count = re.subn(pattern, replacement, text, count=1)
            assert count == 1, f"{name} no longer has {pattern}; bring EDITS up to date"
        _write_if_changed(FOLDER / "src" / name, text)


def _reached_objects() -> set[str]:
    """By their paths from the build's folder."""
    stanzas = _ninja(BUILD, "-t", "deps").split("\n\n")
    return {stanza.strip().split(":")[0] for stanza in stanzas if any(f"src/{name}\n" in stanza + "\n" for name in EDITS)}


def _build_file() -> str:
    *commands, link = _ninja(BUILD, "-t", "commands", "bin/tine").splitlines()
    reached = _reached_objects()
    text = f"rule compile\n  command = cd {BUILD} && $line\n  depfile = $out.d\nrule link\n  command = cd {BUILD} && $line\n"
    objects = []
    for command in commands:
        found = re.fullmatch(r"(.*) -MD -MT \S+ -MF \S+ -o (\S+) -c (\S+)", command)
        if not found or found[2] not in reached:
            continue
        source = (BUILD / found[3]).resolve()
        if (edited := FOLDER / source.relative_to(REPO)).exists():
            source = edited
        objects.append(made := FOLDER / "objects" / found[2].replace("/", "_"))
        # An object that is named is linked in place of its namesake in a library.
        link = link.replace(f" {found[2]} ", " ")
        flags = f"-iquote {FOLDER}/src -O0 -g0 -w -MD -MF {made}.d"
        text += f"build {made}: compile {source} | {BUILD}/{found[2]}\n  line = {found[1]} {flags} -o {made} -c {source}\n"
    named = " ".join(map(str, objects))
    link = link.replace(" -o bin/tine ", f" {named} -o {FOLDER}/tine ").replace("$", "$$")
    return text + f"build {FOLDER}/tine: link {named} | {BUILD}/bin/tine\n  line = {link}\n"


def build() -> Path:
    FOLDER.mkdir(exist_ok=True)
    with open(FOLDER / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _edit_sources()
        _write_if_changed(FOLDER / "build.ninja", _build_file())
        _ninja(FOLDER, "-j8")
    return FOLDER / "tine"
