# The bin, and what it takes to delete

**The problem.** One read of etcd could delete all three copies of a run, and so could one `tine rm` or one wrong retention
period. Nothing could bring it back.

**Where the bin is.** Three places were considered. None but the last was built.

| | Against |
|---|---|
| Each vault keeps what it releases for some days | Nobody repairs it, so it decays with each lost disk; and restoring means searching every node |
| A stage between *settled* and *removed* | Stages only rise, and many comparisons rely on that. Restoring would break them |
| **A mark on the entry** | A user's request must check it. There are five such places |

With a mark, repair, scrubbing, draining and the putting back of a lost etcd need no change, because they see a settled run. A run that is
under way can be marked too: it is cancelled, and settles in the bin.

**Every path on which a node lets go of something:**

| What | On what evidence | Changed |
|---|---|---|
| A whole run | A sealed tombstone, which only purging writes | One that is no later than the copy, and finds that out of the bin, is overwritten instead |
| A share that has moved | A sealed, settled entry, no older than the copy, that names others | Sealed, and confirmed by two members |
| Expiry and purging | Three nodes' clocks | And their configurations: one wrong digit in one `cluster.toml` was enough |
| An input log | A sealed entry that names a later log, or has results | Sealed |
| The program of a run with no answer, when one of its files is lost | Every holder says that it lacks the file | No. A run with an answer never gives up a part |
| The files and log of an *open* run | Ten minutes in which etcd has no such run | No. This is the one absence that counts. It never touches a result. Writing a tombstone first, to have positive evidence, would be worse: a node with an old disk could purge a run that etcd had merely lost |

The time at which a run enters the bin is the latest of a few clocks, and the time that purges it the earliest. When a holder
puts a binned run back into etcd, its time starts again, since the holder may not have heard that it was restored. And after etcd has gone
back, nothing expires or is purged until every node has put back its runs. That was first checked before the
listing, and a test with a restored backup lost a run: the listing had waited out the restoration, and was the first to see it.

**A full disk does not empty the bin.** Evicting the oldest would keep jobs running, as some desktops do. But then one node's
full disk, or its wrong idea of its free space, would delete runs early on three, and "for seven days" would promise nothing. The
message of a full disk names `tine bin purge`, and a metric says what that would free.

**Without a cluster there is no bin.** There is no daemon to purge it and no administrator but the user, who removes a run
to get its space back.
