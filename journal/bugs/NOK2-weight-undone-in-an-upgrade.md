# NOK2: a weight that was set during an upgrade was undone

**Status:** fixed

**Found by:** a tester of [K63](K63-undone-by-etcd.md)'s fix, with two releases side by side.

**Showed:** a weight was set to 1 through a node of 17e3f3b. An upgraded node later put the earlier weight back.

**Cause:** that release deletes the key for 1, and writes no stamp. Either looked like a write that etcd had forgotten.

**Fix:** a node's copy says in which era it was last given to etcd. Within that era, a weight that is absent or has no stamp is believed.

**Test:** `tests/one_answer/test_histories.py::test_a_weight_that_an_earlier_release_has_ended_is_not_put_back`, which fails at 1b4c857.

**Cost:** the settings are saved once more in each era. A `tine` of 17e3f3b cannot shorten a retention that a later one has set, and a later one cannot set it through a node of 17e3f3b, but says to finish the upgrade.
