"""W3786: an instruction that follows a call is answered by the kernel, however else it is reached."""

import subprocess

import pytest

from harness.images import image_of
from harness.listed import write_list

# Each function has its own page, and reaches its `cpuid` with no call. The loop lets the program leave the translator.
SOURCE = r"""
#include <stdio.h>
#define ALONE __attribute__((noinline, aligned(4096)))
#define ASK unsigned leaf = 1; asm volatile("cpuid" : "+a"(leaf) : : "rbx", "rcx", "rdx"); return leaf
volatile int a, b, c;
ALONE unsigned by_table(int mode) {
  switch (mode) {
    case 0: a = 1; break;
    case 1: b = 2; break;
    case 2: c = 3; break;
    case 3: a = b; break;
    case 4: b = c; break;
    case 5: c = a; break;
    default: puts("unknown mode");
  }
  ASK;
}
ALONE unsigned by_goto(int mode) {
  static void* const places[] = {&&late, &&late};
  if (mode < 2) goto* places[mode];
  puts("unknown mode");
late:;
  ASK;
}
unsigned by_another_function(int), by_return(int);
asm(".text; .balign 4096; host: .cfi_startproc; call host; 1: push %rbx; mov $1, %eax; cpuid; pop %rbx; ret; .cfi_endproc;"
    ".balign 4096; by_another_function: .cfi_startproc; jmp 1b; .cfi_endproc;"
    "by_return: .cfi_startproc; lea 1b(%rip), %rax; push %rax; ret; .cfi_endproc; .balign 4096");
ALONE int main(int count, char** words) {
  for (int i = 0; i < 100000; ++i) a += i;
  printf("%x\n", WAY(count));
}
"""


@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("way", ["by_table", "by_goto", "by_another_function", "by_return"])
def test_the_host_does_not_show(way, level, tine, tmp_path):
    folder = tmp_path / "bench"
    folder.mkdir()
    subprocess.run(["gcc", level, f"-DWAY={way}", "-xc", "-", "-o", folder / "model"], input=SOURCE, text=True, check=True)
    ran = tine.run("--tests", write_list(folder, {"t": {"command": ["./model"], "outputs": ["none"]}}, image=str(image_of())), "--seed", 1)
    assert ran.code == 0, ran
    assert ran.files["t/stdout.log"] == b"800f00\n"
