# B921: with a home folder on NFS, Tine worked on one host only

**Status:** open

**Known issue:** Without a cluster, hosts that share a home each know only their own runs, so "new" and `history` miss the others' nights; run a job on one host, or use a cluster.

**Breaks:** P149.

**Found by:** a review of what Tine assumes of other software.

**Showed:** On every other host, `tine run` and a direct start exited with 2 until `TINE_HOME` was set.

**Cause:** All hosts had the same default home, which belongs to the first that uses it.

**Fix:** Each further host gets a home inside it, and commands say which host has a run. See [bundle.md](../bundle.md).

**Test:** `tests/commands/test_shared_home.py`.

**Cost:** A host lists only its own runs.

**What is left:** that cost. `test_a_jobs_history_has_the_nights_of_every_host`, in that file, is expected to fail.
