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

**A holder that missed a restore.** Remove a run, stop one holder, restore the run, and lose its entry in etcd. If that holder
is the first to put the entry back, its old copy gets the highest version, and the other two accepted that: the run was in the bin again,
and was purged. Versions cannot order copies across a putting back, so the bin goes by `restore_time`, which now only rises, and which a tombstone
keeps. A holder never exchanges its own for an earlier one, and overrules a binned or purged entry that has an earlier one. The other option was to take every run that is put back out of
the bin. That is simpler, but the loss of etcd would then bring back a week of removed runs. A damaged entry is mended from a binned copy
only once [every node has been asked](bugs/NK3-two-old-disks-undid-a-restore.md). What is left: a restore that *no* holder heard of before etcd was lost is lost with it.

**Two more ways in which one node could cost a run**, both reproduced. With a site's etcd, `cluster.toml` was accepted before its checksum was looked at, so
a wrong `generation` brought an old retention back on every node. A file that no command has changed has no checksum, since it may be edited: there
a `#` hid one of three nodes, and that node's repairs cut runs to two copies; and a wrong `prefix` founded a cluster with no runs. Those two values now have
checks of their own, and repair keeps three holders listed whatever its node believes. And an imported run had only its lead's clock to date it,
so one that was behind expired it at once. It now takes the latest of three. A `--timeout` likewise goes by the median of three, since a
new lead whose clock was ahead aborted the job. Asking only *live* nodes for the time failed its test: a node that has just started knows of none.

**A full disk does not empty the bin.** Evicting the oldest would keep jobs running, as some desktops do. But then one node's
full disk, or its wrong idea of its free space, would delete runs early on three, and "for seven days" would promise nothing. The
message of a full disk names `tine bin purge`, and a metric says what that would free.

**Without a cluster there is no bin.** There is no daemon to purge it and no administrator but the user, who removes a run
to get its space back.
