# NNL1: `recover` started etcd empty beside a sound log

**Status:** fixed

**Showed:** once in the suite, on a loaded host. n0's database was broken and n1's was sound. n0 gave up its log, and two seconds later started etcd over, empty. So n1 gave up its log too, and what only etcd keeps, such as weights, would have been lost.

**Cause:** the command asks each member for its state, and then orders the best. It did so again every 300 ms, even to one that was already starting over. Such an order could come just after that member had given up its log.

**Fix:** a member that is starting over is not ordered again. The next choice is made from fresh answers. For an order from a second `recover`, see [NNO2](NNO2-two-recovers-start-etcd-empty.md).

**Test:** `tests/one_answer/test_denials.py::test_recover_does_not_order_a_member_again_as_it_gives_up_its_broken_database`. It widens the race, and without the fix it fails in some of its runs.

**Cost:** none.
