# Bulk data: what each block of a storm costs

**The problem.** The merge storm wrote at 0.41 GB/s a core, and we wanted 1.5. It read back at 0.28 to 0.64, and we wanted 1.5 to 3.6.
**We reached neither.** Writing takes a fifth less processor time, and reading what is already on the node costs what it did.

All figures are from a virtual machine of 32 Intel cores with Linux 7.3, at a load of 30 to 160, as eight nodes of one slot. They are processor
time of the nodes and their sandboxes. Runs of one build differ by up to 20%, so a small gain is read from a profile, against the share of the hash.

## The roofline

Microseconds for 64 KiB, from a small program, twice:

| The program's fill | BLAKE3 | Copy to a cold frame: by vectors; `memcpy`; past the cache | A fresh frame: collapsed; private and huge; `pwrite`, with its copy | The program's check, cold |
|---|---|---|---|---|
| 9.4, 10.6 | 13.4, 14.2 | 10.0, 11.1; 7.1, 8.2; 4.2, 4.2 | 16.0, 15.5; 7.5, 7.3; 22.4, 22.1 | 15.4, 15.2 |

A fill, a hash and a private huge page make 31 µs, or 2.1 GB/s. With a shared frame and one copy it is 44 µs, or 1.5 GB/s: on this machine the target
leaves nothing for marks, mappings and books. A plain process that fills and hashes ordinary memory takes 52 µs, or 1.26 GB/s. A frame costs twice what
a private page does. By the profile, that is since this kernel clears each page as it allocates it, and `MADV_COLLAPSE` clears it again.

## What changed

Writing, from one profile before and one after, in µs a block, with the hash taken as 15:

| Change | Before | After |
|---|---|---|
| **One pass over the marks** (`ScanBlock`) finds stores, wild stores and differences, and clears them. There were four | 8.5 | 4.5 |
| **A slot is zeroed** by `memset`, not copied from a block of zeros | 3.8 | 3.3 |
| **Slots move straight to their next addresses** (`MoveDirectly`), not by way of the parking. The end of a fill gives its slot back, which had split the next fill's into five mappings. A fill is mapped as far as the last task's went, however far | 18 | 8, with the second failure below. Somewhat more without it |
| **Frames are filled past the cache** | 10.2 | 6.5 |

Other changes:

| Change | By itself |
|---|---|
| **Tasks that fill their private blocks go back to slots.** A growing `vector` faults in many places, which looked sparse. And once its neighbours were private, no fault looked dense again | `records`: 6.4 and 6.3 core-seconds to 5.5 and 5.4 |
| **A frame's CRC in three lanes** | It was 6% of `slices`. Not timed by itself |
| **Huge pages from 16 MiB of a run on**, not 256, and more at a call. Fetched copies have no position, so they never counted as bulk | Small pages were 9% of `copies`. Not timed by itself |
| **Stripes are merged a block at a time**, with no check for each run | That loop was 15% of an interleaved read. No gain shows through the noise |

| | Before | The first table, and slots for filled blocks | And the last three |
|---|---|---|---|
| Dense write, 5 GB, GB a core-second | 0.60, 0.62, 0.60, 0.61 | 0.69, 0.71, 0.72, 0.73 | 0.72, 0.75, 0.72, 0.79 |
| Its read-back | 0.93, 0.82, 1.12, 1.09 | 1.07, 1.09, 0.91, 1.03 | 0.87, 1.06, 1.09, **0.37** |
| Interleaved read-back, 2 GB | 0.32, 0.42, 0.39, 0.30 | 0.33, 0.27, 0.26, 0.43 | 0.34, 0.41, 0.28, 0.33 |
| The storm of `bench/peers`, core-seconds | 5.0, 4.2, 4.9, 4.6, 4.1, 4.3 | 4.4, 4.0, 3.8, 5.0, 4.1, 3.8 | 4.0, 3.3, 3.2, 4.4, 3.7, 3.7 |
| `slices` | 5.9, 5.5 | 5.2, 5.0 | 4.7, 4.4 |
| `records` | 7.8, 8.1 | 6.4, 6.5 | 5.7, 5.6 |
| `copies` | 7.0, 7.3 | 6.7, 6.8 | 5.7, 5.4 |
| The night's `traces`, without its computing | 4.8, 3.8 | 4.0, 3.7 | 3.6, 3.9 |

`slices`, `records` and `copies` are `make bench-shapes ARGS="storms --nodes 8"`. We wrote them after the first table's changes, and the
second table's first three came from their profiles. Their own work is about a core-second for each GB, so they are far from twice their bound: 10 to 25 times, in one run at a load of 120.

## What failed

- **Parking with a look ahead.** The monitor used to skip closing what one of the next eight changes took back. Split slots made more changes than that.
- **Evicting the block just behind a fill**, if its last byte was marked, so that all the slots would move as one. We took that mark to show that no store still
  straddled the edge. The frozen runs' replays then never ended: such a store needs both blocks, and each fault evicted the other. A guess about marks must never decide whether an instruction can finish.

## What is left

Of about 86 µs for a written block, fresh frames take 16, the hash 15, the program 12, and books about 20, none of whose functions has over 1%.

| Not built | Would gain, by our reckoning | Against it |
|---|---|---|
| Writers fill their final frames | The copy and the zeroing, 9 µs | A sandbox could change a block after it was hashed |
| A run takes over the last one's arena, zeroed | 12 µs, if large runs follow each other | Every sandbox of the last must be known dead, and an idle node would hold the memory |
| A hash of our own that copies as it goes | 6 µs | It would replace a well-kept library |
| Few children start until their sources are known | Most of the read-back's traffic | It changes the lending of every fork that follows data |

**Reading back goes by how much travels.** A byte that is sent costs about four times one that is read where it lies. As a rule 8 to 18% travels, and a quarter in the small
storm of `bench/peers`, whose slots then wait for data for 36% of the time. In the run of 0.37, at a load of 154, 63% travelled. We did not find out why.
Children that are well placed end sooner, and so may outnumber the rest in the samples by which `Placement` judges its homes. That is where to look next.
