# NC1: a restart soon after `recover` stops the cluster until a second one

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 117. Three of five members were away, and `recover` went on with the other two. Those two restarted as the three came back. With every node up and no disk harmed, all waited for ever: "n0, n1, n3 have lost their logs". Kills alone do it, at 04c87ab too.

**Cause:** From the logs and from reading. The three rightly give up their logs of the old history. `GreatestLog` in `src/etcd/restart_rule.cc` then counts them as lost logs of the new one, in which they never voted. They are a majority of the seats, so nobody is cleared.

**Fix:** None yet. The rule would have to know which seats have voted since `recover`, and an old disk must not be able to understate that. Nor would that be enough: two voters can both have old disks, as in [NY7](NY7-five-seats-and-three-voters.md), so every node would have to be heard as well. The second `recover` does just that.

**Test:** `tests/test_restart_after_recover.py::test_a_power_cut_after_recover_needs_no_second_recover`, which is expected to fail.

**Cost:** none.

**Known issue:** If the members that `tine cluster recover` went on with restart before the others have rejoined or been removed, the cluster waits, with every node up, and says that those others have lost their logs. Run `tine cluster recover` again.
