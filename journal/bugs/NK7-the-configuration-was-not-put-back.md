# NK7: nodes never put the configuration back into etcd

**Status:** fixed

**Showed:** etcd went back to before a change that one node had missed. With every node up, they waited for each other's word until the administrator ran `cluster status`.

**Cause:** since [L11](L11-another-clusters-data-folder.md), a configuration is written only to a table with its id, and this table was made with none. The error was ignored. Tests ask for the status so often that none saw it.

**Fix:** the table has the cluster's id.

**Test:** `tests/one_answer/test_denials.py::test_nodes_put_the_configuration_back_by_themselves`, which fails at cb8a028.

**Cost:** none.
