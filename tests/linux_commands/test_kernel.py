"""The kernel that commands run on agrees with Linux, and fails a test by name where it cannot. See docs/kernel.md."""

import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_tool
from harness.kernel import end_of_run, tools_image
from harness.listed import SUBJECT, by_name, write_list

PROGRAMS = Path(__file__).parent / "programs"


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


def add_program(folder, name):
    return shutil.copy(compile_tool(PROGRAMS / f"{name}.cc", "-march=x86-64-v3", "-static"), folder)


def run_list(tine, folder, tests, **top):
    return tine.run("--tests", write_list(folder, tests, image=str(tools_image()), **top), "--seed", 1)


def text_of(tine, folder, command, **keys):
    ran = run_list(tine, folder, {"t": {"command": command, "outputs": ["none"], **keys}})
    assert ran.code == 0, ran
    return ran.files["t/stdout.log"].decode()


@pytest.mark.parametrize("first", range(0, 1000, 250))
def test_random_sequences_of_calls_agree_with_linux(first, tine, folder, tmp_path):
    command = [add_program(folder, "random_calls"), str(first), "250"]
    (tmp_path / "native").mkdir()
    native = subprocess.run(command, cwd=tmp_path / "native", stdout=subprocess.PIPE, text=True, check=True).stdout.split(" sequence ")
    ours = text_of(tine, folder, command).split(" sequence ")
    assert len(ours) == len(native) == 251
    for on_linux, on_ours in zip(native, ours):
        assert on_ours.splitlines() == on_linux.splitlines(), f"random_calls {on_linux.split()[0]} 1"


def test_faults_rewritten_code_and_instructions_in_software_are_as_on_the_processor(tine, folder):
    program = add_program(folder, "instructions")
    assert text_of(tine, folder, [program]) == subprocess.check_output([program], text=True)
    native_engine, translator = (end_of_run([], folder, "", "--hash-memory", engine, program)
                                 for engine in ("--check-sweep", "--translate-only"))
    assert native_engine == translator


def test_code_that_no_table_names_never_shows_the_processor(tine, folder):
    (folder / "hidden.c").write_text(r'''
        asm(".text; .p2align 12; within: mov $0xc3a20f, %eax; bare: cpuid; ret; .p2align 12");
        int printf(const char*, ...);
        void ask(const char* code) {
          unsigned leaf = 1;
          asm volatile("call *%1" : "+a"(leaf) : "r"(code) : "rbx", "rcx", "rdx");
          printf("%x\n", leaf);
        }
        extern const char within[], bare[];
        int main(void) { ask(bare); ask(within + 1); printf("%x\n", *(const unsigned*)(within + 1)); }''')
    assert text_of(tine, folder, "gcc -mno-red-zone hidden.c && ./a.out") == "800f00\n800f00\nc3a20f\n"


def test_code_after_a_call_never_shows_the_processor(tine, folder):
    (folder / "late.c").write_text(r'''
        int printf(const char*, ...), fork(void), wait(int*);
        __attribute__((aligned(4096))) void idle(void) {}
        __attribute__((aligned(4096))) void ask(void) {
          unsigned leaf = 1;
          idle();
          asm volatile("cpuid" : "+a"(leaf) : : "rbx", "rcx", "rdx");
          printf("%x\n", leaf);
        }
        int main(void) { if (fork()) wait(0); ask(); }''')
    assert text_of(tine, folder, "gcc late.c && ./a.out") == "800f00\n800f00\n"


def test_time_is_invented(tine, folder):
    start, end = map(int, text_of(tine, folder, "date +%s; sleep 86400; date +%s").split())
    assert end - start in (86400, 86401)


def test_text_that_other_processes_still_hold_at_the_end_is_judged(tine, folder):
    through_cat = "mkfifo log; cat log | cat & exec >log; "
    tests = {"error": {"command": through_cat + "echo 'ERROR: tb.v:3: late'"},
             "status": {"command": through_cat + "echo words; exit 3"},
             "watchdog": {"command": "(sleep 0.5; echo 'ERROR: tb.v:1: too slow') & echo done"},
             "server": {"command": "mkfifo never; cat never & echo done"},
             "spinner": {"command": "python3 -Sc 'while True: pass' & echo done"}}
    ran = run_list(tine, folder, tests)
    results = by_name(tine, ran.result["run"])
    assert {name: (results[name]["verdict"], ran.files[f"{name}/stdout.log"]) for name in tests} == {
        "error": ("failed", b"ERROR: tb.v:3: late\n"), "status": ("failed", b"words\n"),
        "watchdog": ("passed", b"done\n"), "server": ("passed", b"done\n"), "spinner": ("failed", b"done\n")}
    assert "python3 was still at work" in results["spinner"]["reason"]
    assert "exit with status 3" in results["status"]["reason"]


def in_c(statement):
    return f"echo 'int main(void) {{ {statement}; }}' | gcc -w -xc - && ./a.out"


def in_python(statement):
    return ["python3", "-Sc", f"import socket; {statement}"]


REFUSALS = {
    "called ptrace": in_c("ptrace(0, 0, 0, 0)"),
    "called mount": in_c('mount("none", "here", "tmpfs", 0, 0)'),
    "called unshare": in_c("unshare(0)"),
    "asked for a namespace": in_c("syscall(56, 0x10000000, 0, 0, 0, 0)"),
    "32-bit code": in_c('asm("int $0x80" : : "a"(20))'),
    "beyond x86-64-v3": in_c('asm("vpxorq %zmm0, %zmm0, %zmm0")'),
    "depends on the processor": in_c('asm("aesenc %xmm0, %xmm0")'),
    "more than 256 processes": in_c("while (fork()) {} pause()"),
    "mapped as shared and read-only": in_python("import mmap; f = open('crlf'); m = mmap.mmap(f.fileno(), 0, prot=1); open('crlf', 'w')"),
    "deadlock: sh (100) waits in wait4, cat (": "mkfifo named; cat named; true",
    "was linked by `tine c++`": "./subject",
    "killed by SIGSEGV at a.out+0x": in_c("*(volatile int*)8 = 1").replace("./a.out", "exec ./a.out"),
    "cannot start ./crlf: the interpreter that it names": ["./crlf"],
}


def test_what_the_kernel_cannot_do_fails_the_test_by_name_and_the_same_way_each_time(tine, folder, compile_program):
    shutil.copy(compile_program(SUBJECT), folder / "subject")
    (folder / "crlf").write_bytes(b"#!/bin/sh\r\ntrue\r\n")
    (folder / "crlf").chmod(0o755)
    tests = {f"t{number}": {"command": command} for number, command in enumerate(REFUSALS.values())}
    first, second = run_list(tine, folder, tests), run_list(tine, folder, tests)
    assert first.answer == second.answer
    results = by_name(tine, first.result["run"])
    for name, words in zip(tests, REFUSALS):
        assert results[name]["verdict"] != "passed" and words in results[name]["reason"], results[name]


def test_no_socket_reaches_the_host(tine, folder):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket(socket.AF_UNIX) as local:
        local.bind(f"\0{folder}"[:100])
        local.listen()
        statement = f"print(socket.socket().connect_ex({server.getsockname()}), socket.socket(1).connect_ex({local.getsockname()}))"
        assert text_of(tine, folder, in_python(statement)) == "111 111\n"


def test_closing_with_no_time_to_linger_resets_the_peer(tine, folder):
    (folder / "linger.py").write_text("""if True:
        import socket, struct
        server = socket.create_server(("127.0.0.1", 0))
        for linger in (0, 0), (1, 0), (1, 5):
            client = socket.create_connection(server.getsockname())
            peer, _ = server.accept()
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", *linger))
            client.close()
            try:
                print(peer.recv(1))
            except ConnectionResetError:
                print("reset")""")
    native = subprocess.check_output(["/usr/bin/python3", folder / "linger.py"], text=True)
    assert text_of(tine, folder, "python3 linger.py") == native == "b''\nreset\nb''\n"


@pytest.mark.parametrize("write", ['echo "SEED = $seed" >settings.py', 'sed -i "s/[0-9]/$seed/" settings.py',
                                   'timeout 60 sh -c "echo SEED = $seed | cat >settings.py"'])
def test_a_file_that_is_written_again_after_a_program_is_newer_by_whole_seconds(write, tine, folder):
    (folder / "settings.py").write_text("SEED = 0\n")
    build = "perl -e 'system qw(cp settings.py built) if !-e q(built) or -M q(settings.py) < -M q(built)'"
    script = f"for seed in 1 2 3; do {write}; python3 -c 'import settings; print(settings.SEED)'; {build}; cat built; done"
    assert text_of(tine, folder, script) == "".join(f"{seed}\nSEED = {seed}\n" for seed in (1, 2, 3))


def test_the_dates_of_files_spend_neither_a_sleep_nor_a_limit(tine, folder):
    writers = "for i in $(seq 100); do date >f; done"
    script = f"date >f; timeout 0.9 sh -c '{writers}' && timeout 30 sh -c '{writers}' && date +%s%N && sleep 2 && date +%s%N"
    start, end = map(int, text_of(tine, folder, script).split())
    assert 2e9 < end - start < 2.1e9


def test_a_module_that_perl_lacks_is_named_and_those_that_it_has_are_not(tine, folder):
    ran = run_list(tine, folder, {"t": {"command": "perl -MPOSIX -MNotThere -e 1"}})
    assert ran.code == 1 and "could not find NotThere.pm in" in ran.stderr and ".pmc" not in ran.stderr, ran
