# W3620: a command that reads its own instructions can find a trap there

**Status:** open

**Known issue:** A command that reads its own instructions, as a checksum of its code does, finds `hlt` over some that the kernel answers, such as `cpuid`.

**Breaks:** P140

**Found by:** the developer who fixed W3117, from reading.

**Showed:** A function that runs `cpuid`, and whose bytes another function then reads, has `0xf4` where Linux shows `0x0f`.

**Cause:** A page runs where it lies only if each such instruction is replaced. Those bytes are surely code, but code can be read. Bytes after a conditional jump that is always taken count as code too, unless their own function names them.

**Fix:** None yet. Writing no traps at all would leave to the translator the pages that glibc's string functions share with their AVX-512 forms. One such page, in libm, cost a loop 1.8 times its time.
Pages that can be run and not read need protection keys, which not every host has.

**Test:** The case `own_code` in `tests/linux_commands/test_calls.py` is expected to fail.

**Cost:** None.
