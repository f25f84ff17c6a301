# K65: `cluster status` left out runs whose entries could not be read

**Status:** fixed

**Showed:** it said that no run was short of copies, though all three holders of one were down.

**Cause:** the count went by a listing that leaves out a damaged entry.

**Fix:** it lists as `ls` does: such a run counts by a holder's copy of its entry, and if a node that may have one does not answer, the count is `unknown`.
With over 1,000 runs a count still stands for up to 5 s, unless a node comes or goes; operations.md now says so.

**Test:** `Recovery.ARunWhoseEntryCannotBeReadDoesNotCountAsCopied` in `src/cluster/node`, which fails without the fix.

**Cost:** none while every entry is sound.
