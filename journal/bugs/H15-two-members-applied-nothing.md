# H15: two members that applied nothing stopped the cluster

**Status:** fixed

**Showed:** after one flipped bit in each of two databases of three, no job was taken, and `recover` refused.

**Cause:** a member was rebuilt only if a quorum was ahead of it.

**Fix:** if any is ahead, a write through each shows who skips entries. Those are rebuilt one at a time, in the order of their seats.

**Test:** `tests/progress/test_etcd_members.py::test_two_members_of_three_that_apply_nothing_are_rebuilt`, which fails at 04c87ab.

**Cost:** none.
