# H113: where holes cannot be punched, space is not freed

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:**

1. On a bindfs disk of 1,500 MiB, a job with 64 MiB of state and 40 rounds, under `--memory 128M`, was aborted: "the run has spilled 1125 MiB".
2. Of six runs, each with a 32 MiB input that shared half of its chunks with the last, five were purged. The packs went from 342 to 336 MiB; on a plain disk, from 333 to 101.

**Cause:** (from reading the code)

1. `SpillFile` only appends, frees only by `FALLOC_FL_PUNCH_HOLE`, and never uses a freed extent again.
2. `PackFolder::Free` ignores the error, and a pack with one live chunk stays whole.

**Test:** `tests/durability/test_file_servers.py::test_a_purge_frees_what_the_last_night_does_not_share`, which is expected to fail. It shows the second, and needs root and FUSE.

**Breaks:** P60, P64.

**Known issue:** On a file system that cannot punch holes, such as NFS before 4.2, little space is ever freed; keep Tine's data on a local disk.

**In full:** On a file system that cannot punch holes, such as NFS before 4.2, a purge frees little, and a job of many rounds that spills can fill the disk and be aborted.
