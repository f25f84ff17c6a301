# NC1: a restart soon after `recover` stops the cluster until a second one

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 117. Three of five members were away, and `recover` went on with the other two. Those two restarted as the three came back. With every node up and no disk harmed, all waited for ever: "n0, n1, n3 have lost their logs". Kills alone do it, at 04c87ab too.

**Cause:** The three rightly give up their logs of the old history. They were then counted as lost logs of the new one, in which they never voted. Nor could reports have proved anything, since two voters can both have old disks.

**Fix:** The charter says that two seats lack votes from the moment that etcd starts over, and a member that rejoins inherits that. If such an etcd stops, and all members have reported, the one with the greatest log starts it over by itself. That is what a second `recover` did. It must hear all the others directly; failing that, the members ask for `recover` after 20 s. This covers three and four seats too.

**Test:** `tests/one_answer/test_restart_after_recover.py::test_a_power_cut_after_recover_needs_no_second_recover`, and `EtcdMembers.APowerCutBeforeTheOthersHaveRejoinedNeedsNoSecondRecovery` in `src/cluster/node`. Both fail at cb8a028.

**Cost:** It takes about 6 s more than a plain restart, and aborts the jobs in flight, as the second `recover` did.
