# A33: whoever can write to a site's etcd can delete runs

**Status:** a limit

**Found by:** an independent reader of the manual.

**Showed:** `cluster init` took `http://e0`, and `https://e0` with no certificate of its own. That a stranger can then delete runs is the manual's word; it was not staged.

**Cause:** By the code, an entry has a checksum, but no signature. Nodes put back a key that is deleted, but believe a tombstone.

**Fix:** `init` and `up` refuse an etcd on another host unless they are given a certificate for it. Clusters that exist go on. To keep out that etcd's other clients, the nodes would need a shared key to sign with, or etcd's own users. Neither was tried.

**Test:** `tests/commands/test_cli.py::test_no_cluster_is_made_on_an_etcd_that_is_open_to_the_network`, which fails without the fix. `tests/administration/test_site_etcd.py::test_another_client_of_the_etcd_learns_nothing_of_a_run` was expected to fail: it reads a job's arguments.

**Cost:** a site whose etcd has no TLS must use Tine's own for a new cluster.

**Limits:** P78, P120.

**Why it is a limit:** Whoever can write a site's own etcd is trusted as the administrator. Tine's own etcd is the default. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/administration/test_site_etcd.py::test_another_client_of_a_sites_etcd_can_read_a_runs_arguments` asserts what happens, in place of the test that was expected to fail.
