# NK12: a member that is the only voter after `recover` denies the runs of a second one

**Status:** fixed

**Showed:** on five real nodes. After `recover`, every node was heard before any other member had its vote. The one voter was then paused, a second `recover` went on without it, and a run was acknowledged. The voter woke alone, and denied the run's shortened id.

**Cause:** the rule of [L7](L7-recover-undone.md) takes one or two members of five to be no quorum. Just after `recover`, one is; and with its census complete, it says that it knows every run.

**Fix:** with four or five seats, the first three members' nodes are heard only once they vote. So no etcd denies a run until it has had three voters, and then [NK1](NK1-jobs-beside-two-old-members-of-three.md) covers it.

**Test:** `tests/one_answer/test_histories.py::test_a_member_that_is_still_the_only_voter_denies_no_run_of_a_second_recovery`, which fails at cb8a028.

**Cost:** after `recover`, `ls` waits until three members vote: a few seconds more.
