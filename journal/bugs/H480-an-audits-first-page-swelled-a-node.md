# H480: the first page of an audit swelled a node

**Status:** fixed

**Found by:** the full suite, before 0.7.0 was released.

**Showed:** a node with `--memory 64M` peaked at 61 to 69 MiB while it audited a member that held 100 entries of 330 kB. At d6533750 it peaked at 40 to 47.

**Cause:** the first page asked for 16 entries, which is 7 MB of JSON, and held it in several copies. What raised the peak since d6533750 was not found.

**Fix:** the first page asks for two entries, and each entry is hashed by itself. The peak is 34 to 41 MiB, in 18 runs.

**Test:** `tests/progress/test_full_etcd.py::test_no_node_reads_all_of_etcd_at_once_to_audit_its_member`.

**Cost:** up to three more calls for each member in an audit.
