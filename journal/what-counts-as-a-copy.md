# What counts as a copy

**The problem.** Two outside tests. In one, a running node's vault was deleted or its index zeroed: its copies went on
counting, and new runs were acknowledged onto a database that had no name any more. The scrubber swallowed the error.
In the other, a bit was flipped in an input, and a new run on it was acknowledged with two whole copies: a process proved
a file once, and remembered that for ever. Both had one cause. A copy counted until its node restarted.

## Proving a file for each acknowledgement

The load is 900 jobs a night, which is one every 48 s, and they may all share one input of 200 GB. Measured with a
throwaway program on ext4, three times each, on 32 cores at a load of 73:

| | 3 MiB | 1 GiB | 200 GB, by proportion |
|---|---|---|---|
| Read through the page cache, on one thread, as before | 1.1 to 1.6 ms | 0.51 to 0.56 s | 100 s, if it all fitted in memory |
| Read from the disk (`O_DIRECT`, by pack, up to four threads) | 4.5 to 5.5 ms | 0.81 to 0.85 s | 150 s |
| `stat` each pack | under 0.05 ms | 0.3 to 0.5 ms | 0.07 s |

The options were weighed with those figures. Only the last was built.

| Option | Disk time of a holder, in that night | What an acknowledgement can miss |
|---|---|---|
| Once in a process | 150 s | Anything |
| Read at each of a run's three pinnings | 113 hours | Next to nothing |
| Only `stat` | 3 minutes | All rot below the file system, for as long as the scrubber takes |
| **One reading, shared by all who asked before it began** | At most the night: one reader to a file | Rot since the reading began |

**Choice.** A holder keeps a *settled* entry, which is what acknowledges a run, only on a reading that

1. began after it first heard of that run. It is started at the submission, so it goes on while the job runs;
2. ended recently: within a second for each 32 MiB. So a long job waits for a second reading, of about 3% of its own
   length at most, unless a later job has had one made;
3. has been followed by no damage found, and no change to any of its packs' inode, size or `ctime`.

Files under 1 MiB are simply read each time. `O_DIRECT` was chosen over dropping the cache, which would evict an input just
when hundreds of nodes are fetching it. The price: a short job on a huge input waits for one reading or two, and three disks
are kept busy while such jobs keep coming. Requests that may wait for a long reading have threads of their own.

## A node whose disk fails

A node's *incarnation* already meant "what it proved before says nothing now". So a failed vault ends the registration, and a
recovered one registers afresh; repair, leads and input logs needed nothing new. A flag in the nodes' health was
considered, but the node would have come back with its old proofs still standing. A failure is never taken back, since a sync that follows
a failed one may succeed having written nothing.

One damaged chunk must not cost a whole disk's proofs. Its holder sets its own incarnation to 0 in just those runs'
entries, and repair treats that as it does a restart. The holder also fetches the chunk itself, which needs no etcd.

A failed vault's refusal was at first that of a full disk. Reading on showed that this aborts jobs on three nodes, for a
fault that may last two seconds. It is now that of a node that is down.

## Damage that the node forgot

A holder knows which runs to stop counting only by their pins on files that are not whole. Twice that knowledge was lost, and
etcd went on counting a damaged copy for good. Each time `cluster status` said that no run was short, and losing the other two holders then lost the run.

**Repair unpinned the damaged file.** One byte of an input is wrong while its other two holders are down. Repair cannot get the input, so it
asks the holder to keep the rest of the run. A manifest could pin only whole files, so the new one left the input out. If repair was the first to read the
byte, that came before the holder's next look for damage, a second later. Either way the log said "mended", and the sound chunks were collected.
With the byte flipped between two passes of the scrubber, five of five runs ended with two copies.

| Option | |
|---|---|
| Refuse to add to a manifest with a damaged pin | Then the run's other parts cannot be proved on that node |
| Keep the pins of just the parts that repair left | A proposal that moves the part away, and then fails, drops the pin too |
| **Adding never unpins; only the files just proved must be whole** | Chosen. Only a review against etcd unpins, so damage now prompts one |

A damaged trail is still dropped, since nobody counts on it.

**A full disk could not record the damage.** The reserve serves once; whatever keeps the disk full then takes that room too. The second wrong byte was found
at every try of the scrubber, which got no further. We considered a list of damaged chunks in memory, but every query of the index would have to consult it.
Instead the vault fails, so all its copies are made elsewhere. The price is that the node stays out until its disk has room for a salvage.
For the same reason, a checkpoint that fails for want of room no longer stops the scrubber at a page of the index.

## Scrubbing

It went by runs and files, through the page cache, for 1% of the time, and began again at each restart. Now it goes by
packs, so each byte is read once and its place is one number. Looking only at the sizes of 129 packs took 1 ms, so 512 of
them are looked at each second.

## Known limits

- Nothing was measured at 200 GB, or on a spinning disk. `O_DIRECT` does not get past a drive's or a controller's cache.
- A submission returns on an earlier reading and the packs' stamps. Only the acknowledgement waits for a fresh one.
- `cluster status` lists every run in etcd to count the short ones. It leaves out entries that cannot be read.
