# L107: TINE_HOME loses `ok` runs, if an input folder contains it or two hosts share it

**Status:** fixed

**Found by:** an independent reviewer of what Tine assumes of its host.

**Showed:** With `--input .` and TINE_HOME inside, 386 of 1,085 jobs that ran side by side died of SIGBUS or false disk errors, and an `ok` run was lost. With one TINE_HOME
under two mounts, 6 of 23 `ok` runs were lost.

**Cause:** SQLite's locks are POSIX locks, which a process loses when it closes any descriptor of the file. Reading the index as an input did that, and so would `--live`
or a direct start. Separately, `Home::Open` took any file system, though the index is shared through memory.

**Fix:** SQLite's `fcntl` and `close` are replaced, so that its locks belong to one open file description for each file (`vault/own_locks.cc`). Leaving TINE_HOME out of
input folders would have closed only one of the ways in.

TINE_HOME belongs to the first host that uses it, and others are refused (`vault/host_claim.cc`). Refusing every network file system would have shut out those who use
one host. A claim that lapses when the last command leaves was rejected, since a client's cache may still hold the other host's old pages.

**Test:** `tests/commands/test_home.py`. It plants another host's claim; two FUSE mounts were tried outside the suite, and no real NFS.

**Cost:** An `fstat` for each lock. A second host of a shared home folder must set TINE_HOME, even if the two never run at once. Earlier releases do not look at the claim.
