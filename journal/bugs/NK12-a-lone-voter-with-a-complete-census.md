# NK12: a member that is the only voter after `recover` denies the runs of a second one

**Status:** open, not tried

**Showed:** on five real nodes. After `recover`, every node was heard before any other member had its vote. The one voter was then paused, a second `recover` went on without it, and a run was acknowledged. The voter woke alone, and denied the run's shortened id.

**Cause:** the rule of [L7](L7-recover-undone.md) takes one or two members of five to be no quorum. Just after `recover`, one is; and with its census complete, it says that it knows every run.

**Fix:** none yet.

**Test:** `tests/test_histories.py::test_a_member_that_is_still_the_only_voter_denies_no_run_of_a_second_recovery`, which is expected to fail.

**Cost:** none.

**Known issue:** If `tine cluster recover` is used a second time while the node that the first one chose is only paused or cut off, and the other members had not yet rejoined, that node may later leave new runs out of `ls`, and deny their shortened ids. Stop it first.
