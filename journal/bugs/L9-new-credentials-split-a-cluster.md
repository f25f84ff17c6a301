# L9: new credentials split a cluster on a site's etcd

**Status:** fixed

**Showed:** After new credentials, made as the manual said, `add` from the new folder made nodes that formed a cluster of their own.

**Cause:** The new folder had another prefix in etcd. It took all else from the running cluster, and no node compared its prefix with its peers'.

**Fix:** A command that changes the cluster refuses a folder with another id, and says what to do. Nodes greet each other with the id and the prefix. The manual now has the new authority copied into the cluster's own folder.

**Test:** `tests/one_answer/test_identity.py::test_new_credentials_do_not_split_a_cluster`, which fails at 04c87ab.

**Cost:** None beyond L11's.
