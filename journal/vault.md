# The vault: packs under an SQLite index

**The problem.** One store must take a 200 GB input, which is 3 million chunks, and also sync a trivial run in a small
part of the 100 ms in which that is to be acknowledged. Chunks are shared between runs, so they must be collected.
Several processes use one TINE_HOME at once, and a thousand nodes must fit on one host.

**Options.** Measured with a throwaway program that hashes and stores random 64 KiB chunks (512 MiB; 128 MiB for the
first row), three runs each, on ext4 in a 32-core VM that was also compiling.

| How | MB/s |
|---|---|
| A file and an fsync for each chunk | 66, 110, 113 |
| Every chunk in SQLite, WAL mode, 8 MiB a transaction | 189, 208, 214 |
| **Packs of 8 MiB, and an SQLite index** | **329, 385, 432** |
| The ceiling: one plain file, one fsync at the end, no index | 362, 976, 1,048 |

With packs, reading and checking ran at 990 to 1,090 MB/s on one thread. Saving a small run's manifest, synced, took a
median of 0.3 ms and at most 5 ms; making a new vault took 5 ms. This VM's fsync is evidently cheap. What carries over
to a slower disk is the count: one sync for a small run, and two more for each 8 MiB.

Not measured, and set aside on their documentation: RocksDB allows one writing process and brings its own threads. LMDB
trusts the pages that it maps, so a damaged one can crash the node, and its file never shrinks. Whole files with an
index would store twice a large input of which one chunk changed.

**Choice.** Packs with SQLite. Only whole chunks go in packs, so a dead one is freed by punching an aligned hole and
there is no compaction to write. Anything shorter goes in its row, so a small run touches nothing but the log. What is
alive is a matter of rows (run, file, blob), and so "all of this run's blobs are here" and "nothing needs this blob" are
both decided inside transactions. See docs/formats/vault.md.

**A wrong guess.** Keeping SQLite's log file between processes was meant to leave room for `tine rm` on a full disk. On a
full tmpfs, reading worked and `rm` failed: a reopened log is appended to, not reused. It also grew to 3 MB over 70 tiny
runs. Now the log is cut when the last process leaves, and a 1 MiB `reserve` file is given up when a deletion fails. On
the same full tmpfs, `rm` then works.

**Known limits.**
- Packs are written and synced one at a time, which is why the rate is well below the ceiling.
- A file is entered, and later deleted, in one transaction, while other writers wait. Entering 512 MiB, with the last
  pack, took 19 to 30 ms; 200 GB will take seconds, and needs more room than the reserve has.
- Damage to blobs and manifests is found by their hashes. For the index's own, see
  [wrong bytes in a vault](wrong-bytes-on-disk.md).
