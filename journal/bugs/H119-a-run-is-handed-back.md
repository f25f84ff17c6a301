# H119: a run was handed back to a node that had just failed it

**Status:** fixed

**Found by:** `test_tasks_move_to_the_one_node_whose_tool_is_right`, which failed once in a whole run of the tests.

**Showed:** of three nodes, only n2 had the right tool. The run went from n1 to n0, to n1 and to n0, and was aborted.

**Cause:** each handover drew any other node afresh.

**Fix:** handovers go round the run's ranking of the nodes.

**Test:** that one, and `Placement.ARunThatIsHandedOnMeetsEveryNodeBeforeAnyTwice`.

**Cost:** none.
