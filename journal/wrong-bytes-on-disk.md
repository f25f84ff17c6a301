# Wrong bytes in a vault, and in the other stores

**The problem.** No single wrong byte may destroy a copy or change an answer. Blobs and manifests had hashes, but SQLite
believes what it reads: a flipped row of `pins` or `contents` lets collection delete a wanted blob. This was found by reading.

**Options.** A checksum in each row misses rows that a damaged page hides. Checking each deletion against the manifests
reads the whole vault. A checksum in each *page*, in a layer under SQLite, covers both, and every table at once.
Two sums beside the hash also locate one wrong byte, so it is undone as it is read. That matters for TINE_HOME, which has no other copy.

Pages are not all. After a crash SQLite takes a bad frame for the end of its log, and silently drops every later commit;
so a node reads the log's chain of sums after each synced commit. And it believes its `-shm` file; so a node hashes that after each
write, and checks it before the next. (No longer. SQLite maps that file, so cutting it short killed the node with SIGBUS. A node now locks its
database, with SQLite's `unix-excl`, which keeps that index in the process's own memory; the hashing went with the file.) A small save took 3.1 to 4.1 ms with those checks, and 1.2 to 2.7 ms without (means of
100, three times, on 32 cores at a load of 73).

**A wrong guess.** The checksum was at first simply hidden from SQLite. All the vault's own tests passed, but no other SQLite
could recover the log, since its sums no longer fitted what was on the disk. The promise checker's reader, which shares no
code with Tine, found no copies at all. SQLite's sum is linear, so eight more bytes now cancel the sixteen.

**Salvage.** A damaged vault used to be set aside whole, though it might hold the last copy. Now only the index is. Rows
are read from both ends of each table, first through the connection that is still open, which can read a deleted file. Chunks that no
row names are hashed. For 1 GiB that took 0.7 to 0.9 s. If the first page of a closed index is ruined, its small blobs and manifests are lost.

## The audit

| Store | One wrong byte | Shown by |
|---|---|---|
| The index, its log and `-shm`, under a node | The vault fails and is salvaged; nothing is lost | `VaultDamage.OneWrongByteInAnOpenIndex...`; `TINE_FLIPS=N` flips more |
| A closed index; TINE_HOME | Corrected | `...InAClosedIndex...` |
| A closed log's frame *header*, after a crash | Later commits are dropped. A node must prove its copies again anyway. **TINE_HOME loses those runs** | Reading |
| A pack | That chunk is mended from another node. **In TINE_HOME it is lost**, with an error that names it | `...InAPack...` |
| An input log | Was taken for the log's end, if the other two were lost. Now that copy counts as lost, and the scrubber has it replaced | `InputLog.NoWrongByte...` |
| A saved `cluster.toml` | A higher generation or shorter retention could be written to etcd. Now it has a checksum, once it has been changed | `ConfigTest.AFileWithAWrongByte...` |
| The spill file | Each blob is hashed when it is read back, and made again | Reading |
| Trails; exports | Blobs like any other; every byte is under a hash | `tests/debugging/test_replay.py` |
| Messages | [Refused](wrong-bytes-in-messages.md), and sent again | `tests/progress/test_wrong_messages.py` |

The first sweep was also run once with `TINE_FLIPS=1500`, which is about 4,500 bytes over the three files. Nothing was lost.

Not covered: most bytes that change in a process's own memory.
