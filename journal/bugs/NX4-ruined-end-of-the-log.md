# NX4: damage to the last commit in TINE_HOME's log undid it in silence

**Status:** fixed

**Showed:** After a crash, one bad sector in the last frame of the log dropped the run that had been saved last, without a word. So did a log that was cut short.

**Cause:** That is just what a crash in the middle of a commit leaves (L16). Nothing in the log can tell.

**Fix:** In TINE_HOME a save succeeds only once the log has been moved into `index.db`, and emptied, and both are synced. So no save that was reported rests on the log. The two empty commits of the first fix are gone.
So it is in a cluster of one or two nodes, which lost the run in the same way. Any other node's vault is left as it was. One whose log lost its end while it was down is an old disk, which the promises allow for: it is asked for its copies after each start, and repair makes them again.

**Test:** `tests/durability/test_damaged_home.py::test_a_log_that_is_cut_short_after_a_crash_loses_no_run`, which fails at cb8a028; `VaultDamage.ASaveInAHomeOutlastsAnyDamageToTheEndOfTheLog`.
For a node, `Recovery.ACopyIsMadeAgainIfAVaultsLogLostItsEndWhileItsNodeWasDown`, which needed no fix; and `tests/durability/test_harm_to_a_stopped_node.py::test_a_small_cluster_loses_no_run_with_the_ends_of_its_logs`.

**Cost:** four more syncs for each save in a cluster of one or two nodes; and in TINE_HOME, less those that closing it took. A save waits for other commands that are in the middle of a read, and fails if one stays there for a minute. At first that [aborted runs](NNH1-stopped-reader-aborts-runs.md).
