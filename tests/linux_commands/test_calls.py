"""No call of a command pretends: it works as on Linux, or fails the test by name. See docs/kernel.md."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import REPO, compile_tool
from harness.kernel import tools_image
from harness.listed import write_list

SOURCE = Path(__file__).parent / "programs/as_on_linux.cc"


def run(tine, folder, command, **keys):
    folder.mkdir(exist_ok=True)
    tests = {"t": {"command": command, "outputs": ["none"], **keys}}
    return tine.run("--tests", write_list(folder, tests, image=str(tools_image())), "--seed", 1)


def text_of(tine, folder, command):
    ran = run(tine, folder, command)
    assert ran.code == 0, ran
    return ran.files["t/stdout.log"].decode()


CASES = [
    "splices", "long_copies", "mappings", "given_file", "faults", "signals", "limits", "process_descriptors", "names",
    "other_libraries", "network", "private_mapping", "gaps", "settings", "small_buffer",
    pytest.param("resident_pages", marks=pytest.mark.xfail(strict=True, reason="W3118: mincore calls every page resident")),
    pytest.param("netlink", marks=pytest.mark.xfail(strict=True, reason="W3121: there is no netlink")),
    pytest.param("own_code", marks=pytest.mark.xfail(strict=True, reason="W3620: a trap can be read")),
]


@pytest.mark.parametrize("case", CASES)
def test_calls_do_what_they_do_on_linux(case, tine, tmp_path):
    for side in ("native", "bench"):
        (tmp_path / side).mkdir()
        (tmp_path / side / "given").write_bytes(b"g" * 8192)
        shutil.copy(compile_tool(SOURCE, "-static", "-mno-red-zone"), tmp_path / side)
    command = ["./as_on_linux", case]
    native = subprocess.check_output(command, cwd=tmp_path / "native", text=True)
    assert native
    assert text_of(tine, tmp_path / "bench", command).splitlines() == native.splitlines()


def test_grep_into_dev_null_finds_its_match(tine, tmp_path):
    script = "seq 100000 | grep 77 >/dev/null; echo $?; seq 5 | grep 77 >/dev/null; echo $?"
    assert text_of(tine, tmp_path / "bench", script) == "0\n1\n"


def test_a_crash_dumps_a_core_that_gdb_can_read_if_the_limit_allows(tine, tmp_path):
    folder = tmp_path / "bench"
    folder.mkdir()
    (folder / "model.c").write_text("int cycle; void step(void) { cycle = 42; __builtin_trap(); } int main() { step(); }")
    subprocess.run(["gcc", "-g", "-static", "model.c", "-o", "model"], cwd=folder, check=True)
    driver = """perl -e 'system("./model"); print $? & 255, -e "core" ? " core\\n" : "\\n"'"""
    ran = run(tine, folder, f"{driver}; ulimit -c unlimited; {driver}", outputs=["core"])
    assert ran.files["t/stdout.log"] == b"4\n132 core\n", ran
    (tmp_path / "core").write_bytes(ran.files["t/core"])
    shown = subprocess.check_output(["gdb", "-batch", "-ex", "bt", "-ex", "p cycle", folder / "model", tmp_path / "core"], text=True)
    assert re.search(r"#0 .*step .*\n#1 .*main .*\n\$1 = 42", shown), shown


def test_the_manual_lists_the_calls_that_give_enosys_and_the_option_of_linux_for_each(tine, tmp_path):
    source = (REPO / "src/toolchain/kernel/process/absent_calls.h").read_text()
    options = {option: re.findall(r"SYS_(\w+)", calls) for option, calls in re.findall(r"/\* (\w+) \*/([^/}]*)", source)}
    table = "".join(f"| `{option}` | {', '.join(f'`{call}`' for call in calls)} |\n" for option, calls in options.items())
    assert table in (REPO / "docs/kernel.md").read_text(), table
    calls = [call for some in options.values() for call in some]
    tries = "".join(f'syscall(SYS_{call}, 0, 0, 0, 0, 0); printf("%d ", errno);' for call in calls)
    (tmp_path / "bench").mkdir()
    (tmp_path / "bench/try.c").write_text(f"#include <errno.h>\n#include <sys/syscall.h>\nint main() {{ {tries} }}")
    assert text_of(tine, tmp_path / "bench", "gcc -w try.c && ./a.out") == "38 " * len(calls)


@pytest.mark.parametrize(("statement", "words"), [
    ("setsockopt(socket(1, 1, 0), 1, 16, (int[]){1}, 4)", "set the socket option SO_PASSCRED"),
    ("syscall(430, 0, 0)", "called fsopen"),
    ('asm("mov $17, %cl; shld %cl, %dx, %ax")', "shifted 16 bits by more than 16"),
    ('asm("shrd $17, %dx, %ax")', "depends on the processor"),
])
def test_what_it_cannot_do_fails_by_name(statement, words, tine, tmp_path):
    ran = run(tine, tmp_path / "bench", f"echo 'int main(void) {{ {statement}; }}' | gcc -w -xc - && ./a.out")
    assert ran.code == 1 and words in ran.stderr, ran
