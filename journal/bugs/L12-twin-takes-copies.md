# L12: a node that ran twice was credited with copies that it lacked

**Status:** fixed

**Showed:** While a second process of a node ran, copies went to one and were credited to the other, for good.

**Cause:** A request to keep or mend a run did not say which incarnation would be credited.

**Fix:** Both now do, and any process that does not hold that registration refuses. Nothing stops the second process, but the log names the mistake, and each change of the registration makes repair prove the node's copies again.

**Test:** `tests/one_answer/test_identity.py::test_a_second_process_of_a_node_is_not_given_copies_that_are_credited_to_the_first`, which fails at 04c87ab.

**Cost:** Protocol: two requests have a new field. A node that has just restarted takes no copy until the asker has seen it register.
