"""Packs an image, and runs lists of commands and of benches with steps."""

import dataclasses
import json
from pathlib import Path

from harness.build import compile_program
from harness.images import read_image, shell_image
from harness.listed import Keys, write_list
from stopwatch import Stopwatch


@dataclasses.dataclass(frozen=True)
class Size:
    tests: int = 100
    packed_files: int = 100  # In the list's folder.
    files: int = 2  # That each test leaves.


def measure(watch: Stopwatch, size: Size, folder: Path) -> None:
    project = folder / "project"
    for number in range(size.packed_files):
        source = project / f"rtl/unit{number // 100}/{number}.sv"
        source.parent.mkdir(parents=True, exist_ok=True)
        source.write_text(f"module unit{number};\n" + 100 * "  logic ready;\n")
    watch.text("image", "image", "-o", folder / "project.img", project)
    assert sum(name.endswith(".sv") for name in read_image(folder / "project.img")) == size.packed_files

    write = f"i=0; while [ $i -lt {size.files} ]; do echo {{seed}} > made$i.txt; i=$((i + 1)); done"
    fail_last = f"cat rtl/unit0/0.sv made0.txt > /dev/null; [ {{name}} != t{size.tests - 1} ]"
    tests: dict[str, list[str]] = {f"t{number}": [] for number in range(size.tests)}
    bench = compile_program(Path(__file__).with_name("bench.cc"))
    kinds: dict[str, Keys] = {"commands": {"command": f"{write}; {fail_last}"},
                              "steps": {"before": write, "after": fail_last, "args": ["{seed}", "2000", "0", "0"]}}
    for kind, keys in kinds.items():
        program = [bench] if kind == "steps" else []
        listed = write_list(project, dict(tests), image=str(shell_image()), **keys)
        result, out = folder / f"{kind}.json", folder / kind
        text = watch.text(f"run --out ({kind})", "run", *watch.slots, "--result", result, "--out", out, "--tests", listed, *program, code=1)
        assert f"{size.tests - 1} passed, 1 failed" in text and len(list(out.glob("*/made*.txt"))) == size.tests * size.files
        run = json.loads(result.read_text())["run"]
        test = run, "--task", f"t{size.tests - 1}"
        assert len(watch.json_lines(f"tests ({kind})", "tests", run)) == size.tests
        assert "exit with status 1" in watch.text(f"replay --task ({kind})", "replay", *test)
        assert "exit with status 1" in watch.text(f"rerun ({kind})", "rerun", *test, code=1)
        watch.text(f"debug ({kind})", "debug", *test, "--", "-nx", "-batch", "-ex", "backtrace")
        watch.text(f"export ({kind})", "export", run, folder / f"{kind}.tine")
