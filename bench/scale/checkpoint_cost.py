"""What four checkpoints in a row cost a task, in processor time and in bytes added, for several shapes of state."""

import subprocess
from pathlib import Path

from harness.build import BUILD, compile_program

SHAPES = {
    "Next to nothing": "0 0 1 0",
    "10 MiB, all changing": "10 10 1 0",
    "100 MiB, all changing": "100 100 1 0",
    "100 MiB, every third word changing": "100 100 3 0",
    "100 MiB, a word in each page changing": "100 100 520 0",
    "500 MiB, of which 10 change": "500 10 1 0",
    "A log of 2 GiB, growing by 1 MiB": "0 0 1 2048",
}


def measure(*arguments: object) -> str:
    return subprocess.check_output([BUILD / "bench/scale/checkpoint_cost", *map(str, arguments)], text=True)


def main() -> None:
    program = compile_program(Path(__file__).resolve().with_name("changing_state.cc"))
    print("| State | First | Second | Third | Fourth |\n|---|---|---|---|---|")
    for name, arguments in SHAPES.items():
        print(f"| {name} |{measure(program, *arguments.split())}", flush=True)
    print(f"| Only reading 100 MiB and its marks, and hashing it |{measure()}")


main()
