"""An image that a test only reads is no output, and what is delivered takes no more room than a plain run's files."""

import random
import subprocess

import pytest

from harness.images import shell_image
from harness.listed import by_name, write_list

# Each argument is one thing to do with card.img, which is open twice: VERB,DESCRIPTOR,OFFSET.
CARD = r"""
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#include <cstdio>
#include <string>
#if __has_include(<tine/tine.h>)
#include <tine/tine.h>
void InChild(auto work) { tine::fork(work).join(); }
#else
void InChild(auto work) { work(); }
#endif
int main(int argc, char** argv) {
  const int files[] = {open("card.img", O_RDWR), open("card.img", O_RDWR | O_CREAT, 0644)};
  for (int i = 1; i < argc; ++i) {
    char word[20], bytes[5] = {};
    int which = 0;
    long at = 0, result = 0;
    sscanf(argv[i], "%[a-z],%d,%ld", word, &which, &at);
    const std::string verb = word;
    const int file = files[which];
    struct stat status;
    fstat(file, &status);
    if (verb == "read") result = read(file, bytes, 4);
    if (verb == "pread") result = pread(file, bytes, 4, at);
    if (verb == "seek") result = lseek(file, at, SEEK_SET);
    if (verb == "sync") result = fsync(file) + write(file, "", 0) + ftruncate(file, status.st_size);
    if (verb == "reopen") result = pread(open("card.img", O_RDONLY), bytes, 4, at);
    if (verb == "write") result = write(file, "WRIT", 4);
    if (verb == "pwrite") result = pwrite(file, "PWRI", 4, at);
    if (verb == "resize") result = ftruncate(file, status.st_size + 1 + at % 7) + ftruncate(file, 1 + at);
    if (verb == "unlink") result = unlink("card.img");
    if (verb == "rename") result = rename("card.img", "moved.img");
    if (verb == "allocate") result = posix_fallocate(file, 0, status.st_size + 1 + at);
    if (verb == "lock") result = flock(file, LOCK_SH) + posix_fallocate(file, 0, 1);
    if (verb == "append") result = fcntl(file, F_SETFL, O_APPEND) + write(file, "APPE", 4);
    if (verb == "cut") result = truncate("card.img", at);
    if (verb == "stream" || verb == "scan") {
      FILE* stream = fdopen(dup(file), "r+");
      result = fseek(stream, at, SEEK_SET);
      result += verb == "scan" ? fgetc(stream) : fputs("STRE", stream) < 0;
      fflush(stream);
      fclose(stream);
    }
    if (verb == "child") InChild([=] { write(file, "CHIL", 4); });
    if (verb == "map" || verb == "copy") {
      char* mapped = static_cast<char*>(mmap(nullptr, 1, PROT_READ, verb == "map" ? MAP_SHARED : MAP_PRIVATE, file, 0));
      result = mprotect(mapped, 1, PROT_READ | PROT_WRITE);
      bytes[0] = mapped[0]++;
      munmap(mapped, 1);
    }
    printf("%s: %ld %ld %x%x%x%x\n", argv[i], status.st_size, result, bytes[0], bytes[1], bytes[2], bytes[3]);
  }
}
"""
READS = ["read", "pread", "seek", "sync", "reopen", "copy", "lock", "scan"]
CHANGES = ["write", "pwrite", "resize", "unlink", "rename", "map", "allocate", "append", "cut", "stream"]

# Arguments: the file's size, and then the offsets at which it is written.
SPARSE = r"""
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
int main(int argc, char** argv) {
  const int ram = open("ram.bin", O_RDWR | O_CREAT, 0644);
  for (int i = 2; i < argc; ++i) pwrite(ram, "word", 4, atol(argv[i]));
  return ftruncate(ram, atol(argv[1]));
}
"""


def plain_build(source, folder):
    (folder / "plain.cc").write_text(source)
    subprocess.run(["g++", "-std=c++20", "-w", folder / "plain.cc", "-o", folder / "plain"], check=True, timeout=300)
    return folder / "plain"


def test_an_image_is_an_output_just_if_it_was_changed(tine, compile_program, tmp_path):
    choose = random.Random(1)
    image = choose.randbytes(100_000)
    (tmp_path / "card.img").write_bytes(image)
    verbs = READS, READS * 2 + CHANGES, READS * 2 + CHANGES
    tests = {f"t{number}": [f"{choose.choice(verbs[number % 3])},{choose.randrange(2)},{choose.randrange(110_000)}"
                            for _ in range(choose.randrange(10))] for number in range(150)}
    tests["forks"] = ["seek,1,100000", "child,1,0", "pread,0,99998"]
    ran = tine.run("--tests", write_list(tmp_path, tests, files={"card.img": "card.img"}), compile_program(CARD))
    assert ran.code == 0, ran
    plain = plain_build(CARD, tmp_path)
    for name, arguments in tests.items():
        (folder := tmp_path / name).mkdir()
        (folder / "card.img").write_bytes(image)
        printed = subprocess.run([plain, *arguments], cwd=folder, check=True, capture_output=True).stdout
        left = {f"{name}/{path.name}": path.read_bytes() for path in folder.iterdir()
                if (path.name, path.read_bytes()) != ("card.img", image)}
        delivered = {file: data for file, data in ran.files.items() if file.startswith(f"{name}/")}
        assert delivered == left | {f"{name}/stdout.log": printed, f"{name}/stderr.log": b""}, arguments


def test_tests_share_an_image_that_their_boot_has_opened(tine, compile_program, tmp_path):
    (tmp_path / "card.img").write_bytes(b"0123456789")
    source = CARD.replace("int main", 'extern "C" void tine_branch();\nint main')
    source = source.replace("  for (int i = 1;", "  tine_branch();\n  for (int i = 1;")
    tests = {"reads": ["pread,0,2"], "writes": ["pwrite,0,2", "pread,1,0"]}
    ran = tine.run("--tests", write_list(tmp_path, tests, files={"card.img": "card.img"}, branch_at="call"), compile_program(source))
    assert ran.code == 0 and {name: data for name, data in ran.files.items() if "img" in name} == {"writes/card.img": b"01PWRI6789"}, ran


@pytest.mark.parametrize("opener", ["test", "boot", "boot, which closes it"])
def test_an_image_that_was_only_read_is_still_judged(opener, tine, compile_program, tmp_path):
    (tmp_path / "card.img").write_bytes(b"BLANK CARD\n")
    (tmp_path / "other.img").write_bytes(b"BLANK DISK\n")
    source, top = CARD, {}
    if opener != "test":
        closing = "close(files[0]); close(files[1]);" if "closes" in opener else ""
        source = CARD.replace("int main", 'extern "C" void tine_branch();\nint main')
        source, top = source.replace("  for (int i = 1;", f"  {closing} tine_branch();\n  for (int i = 1;"), {"branch_at": "call"}
    judged = {"protected": {"expect": {"card.img": "card.img"}}, "differs": {"expect": {"card.img": "other.img"}},
              "searched": {"logs": ["card.img"], "pass": "BLANK"}, "globbed": {"logs": ["*.img"], "fail": "BLANK"}}
    tests = {name: {"args": ["pread,0,2"], **keys} for name, keys in (judged | {"unjudged": {}}).items()}
    ran = tine.run("--tests", write_list(tmp_path, tests, files={"card.img": "card.img"}, **top), compile_program(source))
    reasons = {name: (test["reason"] or "")[:20] for name, test in by_name(tine, ran.result["run"]).items()}
    # A line that the test did not write can fail it, but is no evidence for a pass.
    failed = {"differs": "card.img differs at ", "globbed": "a line matches fail:", "searched": "no line matches pass"}
    assert reasons == dict.fromkeys(tests, "") | failed
    assert {name for name in ran.files if "img" in name} == {f"{name}/card.img" for name in judged}


def test_an_output_that_replaces_an_open_image_is_kept(tine, compile_program, tmp_path):
    (tmp_path / "card.img").write_bytes(b"0123456789")
    source = CARD.replace("  for (int i = 1;", '  tine::output("card.img", std::as_bytes(std::span("result", 6)));\n  for (int i = 1;')
    tests = {"writes": ["pwrite,0,4"], "reads": ["pread,0,0"]}
    ran = tine.run("--tests", write_list(tmp_path, tests, files={"card.img": "card.img"}), compile_program(source))
    assert ran.code == 0 and (ran.files["writes/card.img"], ran.files["reads/card.img"]) == (b"resuPWRI", b"result"), ran


def test_a_commands_image_is_an_output_just_if_it_was_changed(tine, tmp_path):
    (folder := tmp_path / "bench").mkdir()
    (tmp_path / "card.img").write_bytes(b"abc\ndef\n")
    tests = {"reads": {"command": "read line <>card.img; echo $line"}, "writes": {"command": "echo X 1<>card.img"}}
    ran = tine.run("--tests", write_list(folder, tests, image=str(shell_image()), files={"card.img": "../card.img"}))
    assert ran.files["reads/stdout.log"] == b"abc\n", ran
    assert {name: data for name, data in ran.files.items() if "img" in name} == {"writes/card.img": b"X\nc\ndef\n"}


@pytest.mark.parametrize("way", ["run", "wait", "wait again"])
def test_a_sparse_file_stays_sparse(way, tine, compile_program, tmp_path):
    choose = random.Random(2)
    sizes = [0, 4096, 4097, 65536, 1 << 20, (4 << 20) + 1, 8 << 20, (40 << 20) + 12345]
    tests = {f"t{size}-{count}": [str(size), *(str(choose.randrange(size + 1)) for _ in range(count))]
             for size in sizes for count in (0, 5)}
    out = tmp_path / "out"
    run = tine.submit("--tests", write_list(tmp_path, tests), compile_program(SPARSE)) if way != "run" else None
    if way == "wait again":
        for name in tests:
            (out / name).mkdir(parents=True)
            (out / name / "ram.bin").write_bytes(b"old" * 5000)
    tine.check(*(["wait", run] if run else ["run", "--tests", write_list(tmp_path, tests), compile_program(SPARSE)]), "--out", out)
    plain = plain_build(SPARSE, tmp_path)
    for name, arguments in tests.items():
        subprocess.run([plain, *arguments], cwd=tmp_path, check=True)
        ours, theirs = out / name / "ram.bin", tmp_path / "ram.bin"
        assert ours.read_bytes() == theirs.read_bytes() and ours.stat().st_blocks <= theirs.stat().st_blocks + 128, name
        theirs.unlink()
