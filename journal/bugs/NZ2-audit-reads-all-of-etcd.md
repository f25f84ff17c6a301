# NZ2: the audit of a member read all of etcd into its node

**Status:** fixed

**Showed:** With 44 MB in etcd, less than one night of runs with 1,000 inputs each, an idle node of 128 MiB took 158.

**Cause:** S5 paged the listings, but `Seat::HashContents` still asked for every key in one reply, which etcd too had to hold.

**Fix:** It hashes pages of about 2 MiB, at one revision, within the same time as before.

**Test:** `tests/progress/test_full_etcd.py::test_no_node_reads_all_of_etcd_at_once_to_audit_its_member`, which fails without it.

**Cost:** a few more calls for each audit. As before, an etcd that cannot be read in 2.5 s is not audited; every read is still checked against a second member.
