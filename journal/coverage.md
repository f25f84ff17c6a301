# Summing coverage

**The problem.** VeeR EL2 writes 38 MB of coverage for each test, of which all but 1% is the names of the points. A night of 10,000 tests is 380 GB, and `verilator_coverage --write` reads 160 MB a second.

| Who sums | Verdict |
|---|---|
| The client, or the root | All of it passes through one host |
| A reducer | The root would have to know the points before any test has run |
| Each node, as its tests end | No tail at all. But which node ran what is timing, and a partial sum that is lost has no task to make it again |
| **Further children of the root, in rounds** | Chosen. They are tasks, so lending, packs, recovery and replay need nothing new. They run on the node, since the program has no part in them |

Each sums up to 256 files. In the first version each read its files whole, sixteen of VeeR's. Now a test that passes also saves just its counts, with a hash of the names, while the file
is still in its node's cache. A task that sums reads one whole file for each distinct hash, and of the others only the counts.

64 tests that each write VeeR's file with other counts, on four nodes of two slots, on a host with a load of 40 to 60:

| | The job, without a sum and with it | Read to sum, by calculation |
|---|---|---|
| `verilator_coverage --write`, after fetching them | 15 s more | 2,460 MB |
| Tasks that read whole files | 4.2 to 5.1 s; 9.4 to 10 s | 2,620 MB |
| Tasks that read counts | 3.3 to 3.5 s; 4.2 to 5.2 s | About 55 MB |
| The same with 300 tests, once | 16 s; 20 s | About 190 MB |

These tests do nothing but write the file, and the times include making the counts. VeeR takes seconds to write its own. Each sum that was compared equalled Verilator's.

The first version is the present one with no file given counts, which is still how small files go.

The counts are among the task's files, under names that no program can make, and the root forgets them. As bare blobs they would be in no pack, and losing a node would run a test of hours again.

**Keeping each test's.** Packs store VeeR's file in 0.8 MB, which is what `zstd -3` makes of the whole, so it needs no format of its own. But a run with sixteen files or fewer stored them as they were:
one test took 77 MB. A run with coverage is now always packed.
