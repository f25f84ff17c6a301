# B3635: some sound flows fail, by name

**Status:** open

**Known issue:** A sound command fails, with a message, if it uses System V memory or `ptrace`, or changes a file of its image that it has mapped; docs/kernel.md lists what to avoid.

**Breaks:** P140.

**Found by:** a reader of the manual and the journal.

**Showed:** A script that calls `shmget` passes on Linux, and fails with "perl called shmget, which a command cannot do". So do `ptrace`, and [a change of a mapped file](W412-shared-mapping-shows-old-bytes.md).
A write to [a file that `before` left with a hard link](W715-a-write-through-a-link-misses-its-file.md) is refused likewise.

**Cause:** The kernel has no such calls, and refuses what it cannot do truly.

**Fix:** none has been tried. Each needs its own code.

**Test:** `test_shared_memory_of_system_v` in `tests/linux_commands/test_sound_flows.py`. The others are rows of `REFUSALS` in `tests/linux_commands/test_kernel.py`, which assert the refusal.
