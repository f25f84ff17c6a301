"""For tests of the kernel that commands run on: the images that they share, and a way to run it with no node."""

import re
import subprocess
from pathlib import Path

from harness.build import BUILD, REPO, TINE, shared_folder
from harness.images import image_of

RUN_COMMAND = BUILD / "src/execute/command/run_command"
CONDA = REPO / "build/newest-verilator"

PROGRAMS = """as basename bash cat cc cp cut date diff dirname echo env expr gcc ghdl ghdl-mcode grep head iverilog iverilog-vpi
    ld make md5sum mkdir mkfifo objcopy perl python3 rm sed seq sleep sort stty tar tclsh tee timeout tr true uname vvp wc which
    xargs yes""".split()
PACKAGES = """cpp-12 gcc-12 ghdl-common ghdl-mcode iverilog libc6 libc6-dev libgcc-12-dev libgcc-s1 libperl5.36 libtcl8.6 linux-libc-dev
    perl-base perl-modules-5.36""".split()
PYTHON = ("/usr/lib/python3.11", "/usr/lib/python3/dist-packages/numpy")
UNUSED = re.compile(r"/share/(doc|man|lintian)/|/gconv/|san\.|/lto1$|/libm-|/libc\.a$|\.pod$")


def tools_image() -> Path:
    """Debian's simulators, compiler and languages."""
    listed = subprocess.check_output(["dpkg", "-L", *PACKAGES], text=True).splitlines()
    used = [path for path in listed if not UNUSED.search(path)]
    files = [path for path in used if Path(path).is_file() or Path(path).is_symlink() and path.startswith("/usr/")]
    modules = [str(module) for folder in PYTHON for module in Path(folder).rglob("*.so")]
    loaded = [path for path in files if path.endswith((".so", ".vpi", ".tgt", "/cc1", "/ivl", "/ivlpp"))]
    return image_of(*PROGRAMS, *sorted(modules), *loaded, paths=(*PYTHON, *files))


def conda_image() -> Path:
    """With cocotb and the newest Verilator, and without the compiler that comes with that."""
    excluded = [word for glob in ("x86_64-conda-linux-gnu*", "gcc", "*.a", "tests", "verilator_*_dbg") for word in ("--exclude", glob)]
    with shared_folder("conda image", (CONDA / "conda-meta").stat().st_mtime) as folder:
        image = Path(folder) / "conda.img"
        if not image.exists():
            subprocess.run([TINE, "image", "-o", image, *excluded, CONDA], check=True)
        return image


def report_of_run(images: list[Path], folder: Path, path: str, *words: str) -> str:
    """All that run_command says. `words` are its options, `--`, and the command."""
    own = folder.with_suffix(".img")
    if not own.exists():
        subprocess.run([TINE, "image", "-o", own, folder], check=True)
    options = [f"--image={image}" for image in (*images, own)]
    done = subprocess.run([RUN_COMMAND, *options, f"--in={folder}", f"--env=PATH={path}", *words], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stderr


def end_in(report: str) -> str:
    """Its outputs' hashes and its digest."""
    return "\n".join(line for line in report.splitlines() if line.startswith(("output:", "ended:")))


def end_of_run(images: list[Path], folder: Path, path: str, *words: str) -> str:
    return end_in(report_of_run(images, folder, path, *words))


def check_hops(plain_report: str, images: list[Path], folder: Path, path: str, *words: str) -> None:
    """It ends the same if it goes on in new processes from checkpoints at random instructions: at least ten of them."""
    hops, hop_ms = 0, int(re.findall(r"^used: (\d+) ms", plain_report, re.MULTILINE)[-1]) / 12
    for _ in range(10):
        report = report_of_run(images, folder, path, f"--hop-ms={hop_ms}", *words)
        assert end_in(report) == end_in(plain_report), report
        hops, hop_ms = hops + report.count("hop: at call"), hop_ms / 2
        if hops >= 10:
            return
    raise AssertionError(f"it took only {hops} checkpoints")
