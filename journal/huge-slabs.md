# What a block costs to make, map and free

**The problem.** Every block that a task makes takes a frame of its run's arena, which is one file in memory. Fresh pages
for that file were a quarter to a third of the profile of any job that writes much ([paging](paging.md), [peers](peers.md)).

## The kernel's primitives

Measured by a small program on an idle virtual machine of 8 cores, with Linux 7.3 and `shmem_enabled=never`. Eight threads
each fill 256 MiB, and then eight processes map it, touch each block and unmap it. Microseconds for a block of 64 KiB, in one
thread; one to four runs each. Only copying into memory that is there takes 10 to 15.

| | Fill | Map and unmap: alone; in runs of 16; all at once | Free |
|---|---|---|---|
| Small pages, one file (as it was) | 148 | 30; 5.3; 6.0 | 156 |
| The same, with one thread | 55 | 12; 4.1; 4.0 | 14 |
| `pwrite`, one file | 284 | 30; 5.9; 5.6 | 143 |
| Small pages, a file for each thread | 70 | 29; 5.4; 4.8 | 37 |
| `pwrite`, a file for each thread | 43 | 26; 4.7; 5.3 | 66 |
| Private memory, as threads have | 40 | | 25 |
| **Huge pages by `MADV_COLLAPSE`, one file** | 20 to 23 | 7.6; 2.7; 0.3 | 8 |
| Huge pages, a file for each thread | 19 to 24 | 7.3; 2.4; 0.3 | 2 |

So the file's locks, taken for each page, cost more than the pages. Many files would mend half of that, and would give
each sandbox many descriptors. Huge pages mend all of it, in one file.

**We had built huge pages before, and removed them** for a loss on one virtual machine. Our first run here seemed to agree: 161
to 225 µs. That was memory which the machine had given back to its host, as it does two seconds after a page is freed. Such *cold*
memory cost 98 to 225 µs in huge pages, 120 to 270 in small ones, and 94 as private memory. We did not find out whether the old loss was the
same mistake. Cold memory is now the largest cost of a block, and the only cure is to take less.

## The design

- The arena is cut into *slabs* of 32 frames. Each thread fills its own. Once it has used one, it gets the next as a huge page.
  If the host has none, the next 64 slabs have small pages, as before. A slab's unused frames count against `--memory`, and all such are at most a thirty-second of it.
- A run of under 256 MiB that makes its blocks one by one keeps to small pages. `tree` at a quarter of its size had gone from 1.35 s to 1.7
  with the first version of this and of [reading](reading.md), and we blamed cold huge pages. The rule gained little that we could measure: 1.50 s against 1.46, in five turns each. The limit is [now 16 MiB](bulk-data.md).
- Freed frames are reused from the slab that has the most, and retired blobs are dropped a slab's worth at a time. One frame
  freed for each taken would scatter every later round.
- A thread that makes a long run of blocks starts a new slab at each multiple of 2 MiB, so that a reader's kernel maps it with one
  entry. With the memory of the last node that `SnapshotTrees::Find` read, that took `scans` from 4.1 s to 3.0 (threads: 1.9).
- The cache's one mutex is now 32, chosen by hash. Each shard publishes when its oldest blob was last used, so eviction is still least
  recently used first. Taking shards in turn would have been simpler, but by our reckoning would free each slab's frames
  thousands of evictions apart.

**Not built:** placing every frame by its address, in a few lanes. Blocks that are fetched or merged in random order would each
open a slab, and a table of which a random half is rewritten would alternate between lanes. [Gathering](reading.md) copes with both.

**Weak.** Freeing part of a slab splits its huge page. On a host whose memory is fragmented, `MADV_COLLAPSE` compacts it
first, and we have not measured that. Nor have we run on Linux 6.1.
