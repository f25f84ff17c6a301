# L2: a node with an old configuration vouched for an old etcd

**Status:** fixed

**Showed:** after an interrupted `add`, one old disk gave a second answer.

**Cause:** a node whose configuration needed no proof counted as proved when it heard of one that did.

**Fix:** rule 1 of [the rules](../stale-state.md). That switch is gone.

**Test:** `tests/one_answer/test_stale_etcd.py::test_a_node_with_an_old_configuration_does_not_vouch_for_an_old_etcd`, which fails at 04c87ab.

**Cost:** two more reads of etcd when a node starts.
