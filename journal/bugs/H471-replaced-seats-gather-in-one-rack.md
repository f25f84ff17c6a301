# H471: after a rack had been down, another held most of etcd

**Status:** fixed

**Found by:** an independent tester of replaced members, before 0.7.0 was released.

**Showed:** one rack of three was down for 40 s, and its two seats moved to the others. It came back, and they stayed. The loss of the rack that now had three then stopped the cluster, which 0.6.0 would have outlasted.

**Cause:** the nodes moved seats by themselves, but only an administrator's command spread them again. Hosts with several nodes had the same fault.

**Fix:** while all five vote, the members move a seat if that leaves fewer in one rack, or on one host. See [the design](../replacing-members.md#spreading-the-seats-again).

**Test:** `src/cluster/config/seat_spread_test.cc`, and `tests/progress/test_replaced_members.py::test_seats_return_to_a_rack_that_was_down_so_that_any_rack_can_still_be_lost`.

**Cost:** one more copy of etcd's database for each seat that goes back.
