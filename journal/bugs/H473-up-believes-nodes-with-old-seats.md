# H473: `cluster up` called for `recover` on the word of nodes with old seats

**Status:** fixed

**Found by:** an independent tester of replaced members, before 0.7.0 was released.

**Showed:** after a power cut, two members that had been replaced came back first, beside two with old disks. `cluster up` started the rest, and exited with 4: "have lost their logs; put their disks back, or use `tine cluster recover`". Seconds later etcd had a quorum by itself.

**Cause:** until the later configuration reaches it, a node counts the logs of the old seats. `up` gave up on any one node's verdict.

**Fix:** `up` takes that verdict only from a node that has the latest configuration of any that answer.

**Test:** `tests/progress/test_replaced_members.py::test_up_does_not_call_for_recover_on_the_word_of_nodes_that_go_by_old_seats`.

**Cost:** none. Such a node's own log may still say so for those seconds.
