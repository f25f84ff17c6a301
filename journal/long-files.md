# A long file in one pass

**The problem.** Without a cluster, a bench that writes a VCD took 2.3 times a plain build's processor time, and one that does little but write took 7 times. A profile ([outbox.md](outbox.md#a-large-waveform-missed)) showed each byte
copied into fresh memory, hashed three times, and written twice through the page cache. All but the first hash came after the task's end.

**The roofline**, in processor seconds for 300 MB on one core of a Xeon with AVX-512. Each line is that part's share of a profile.

| | Plain | Least for a run that is saved and delivered | Now |
|---|---|---|---|
| The program | 0.04 | 0.04 | 0.07, with its copy into the outbox |
| One write through the page cache, not synced | 0.11 | | |
| One BLAKE3 pass, at 4 GB/s, which the output hash needs | | 0.075 | 0.075 |
| Two writes past the page cache | | 0.025 | 0.025 |
| Starting a run | | 0.035 | 0.035 |
| The node's three copies, within the processor's caches | | | 0.045 |
| The vault's index, switches of process, and the rest | | | 0.14 |
| In all | 0.15 | 0.175 | 0.39 (was 1.24) |

So the target of 1.2 is the roofline itself for this shape, and leaves nothing for an index or a copy.

## Options

Only the last of each was built.

| Question | Option | Verdict |
|---|---|---|
| Where do chunks wait? | In the vault, as they are made | A file that is removed or overwritten leaves garbage there, and so does a crash. Each 8 MiB would take the index's lock |
| | In the cache's spill file | It mixes them with blocks of memory, and is read back to be saved |
| | **In a spool: a nameless file laid out like a vault's pack** | The vault links it, and adds rows. Unwanted chunks are punched out. If the process dies, nothing is left |
| How does `--out` get its copy? | A hard link or a reflink | The user could then change the vault's copy; and ext4 has no reflinks |
| | From the vault, past the page cache | One more hash and one more pass over the disk, after the task's end |
| | **A mirror: the same buffer is also written to a nameless file there** | At delivery its chunks' hashes are compared with the file's, the few that differ are written, and it is named and synced |

Neither can fail a run. A spool that meets an error, or has half of the disk's room, declines, and the cache takes over. A mirror gives its room back before that.

## What it gained

`bench/scale/calls.py`: processor time over a plain build's, medians of three, with the builds taking turns, on a host at a load of 40 to 50. The spool and the mirror were measured only together.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| 590 MB that cost little to make: alone, forked, listed | 6.97, 7.58, 5.45 | 2.48, 2.67, 1.79 | 1.2: **missed** |
| A VCD of 207 MB: alone, listed | 2.31, 2.37 | 1.63, 1.59 | 1.2: **missed** |

By the clock, 300 MB took 0.7 to 0.8 s, from 1.9 to 2.5. In a profile of the VCD, the bench itself is 0.92 of the whole plain run, the hash 0.14, the node's copies 0.08 and SQLite 0.08.

## What it costs

- A standalone run with over sixteen files used to compress them all, on one thread, at its end. Its long files now take their full size in `TINE_HOME`.
- Nothing reads the spool back before it is saved. If the disk spoils it during the run, that is found when it is read, as for any saved file. If a task finds it first, the maker runs again.
- A task that reads its own long file reads the disk. Checkpoints did that for each chunk, only to note its name; now they do not.

## What is left

- **On a cluster nothing has changed.** There a file is compressed, checked and sent to three vaults after its task ends. To start on that sooner, a pack would have to be pinned before it is complete.
- A row of the index for each stretch of a file, in place of five insertions for each chunk, needs a new format of the vault.
- `tine wait --out` still reads, checks and writes through the page cache.
