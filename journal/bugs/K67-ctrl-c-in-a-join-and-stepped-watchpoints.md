# K67: gdb cannot be interrupted in a join, and a stepped watchpoint misses a store of the same value

**Status:** partly fixed

**Found by:** a tester, by reading the documents. It was first closed as a documented limit, which is no fix.

**Showed:** Ctrl-C in gdb does nothing while the task waits for a child. On a host that forbids `ptrace`, the report of a conflict lacks the line of a store that left its byte as it was, or names a later store.
gdb's own `watch` loses nothing, since it reports only changes, and `rwatch` and `awatch` are refused there. No memory is shown wrongly.

**Cause:** A task can be shown to gdb only between calls to its node, and a join is one call. Without the debug registers, a watchpoint steps and compares the bytes.

**Fix:** An interruption that has had no effect for 0.2 s in a join now ends that execution, and a replay stops just before the same call. That cannot be done once gdb has changed the task.
These were weighed by reading, and not built. To end a join's wait would leave it half merged, and it cannot be made again. To join one child at a time does not help with one long child, and changes the hashes of a reduction.
To await the children before the call would work, but needs a second copy of the join's rules for where it stops (conflicts, grants of heap, second tries), in the path of every session.
To see a store while stepping, each instruction must be decoded for its address, masks and string lengths included, or the pager must map a block for reading alone, which it does not do for a debugger.

**Test:** `tests/debugging/test_debug.py::test_a_task_that_waits_in_a_join_can_be_interrupted`. `::test_a_store_of_the_same_value_is_named_on_a_host_that_forbids_ptrace` is expected to fail. `test_steps_of_a_list.py::test_a_root_that_waits_for_its_tests_can_be_interrupted` covers the root of a list.

**Cost:** none.

**Breaks:** P49.

**Known issue:** Once gdb has changed a task, Ctrl-C waits for its join to return, and where `ptrace` is forbidden a conflict's report can lack a store's line; debug the child itself, with `--task`.

**In full:** In `tine debug`, once gdb has changed the task, Ctrl-C takes effect only when a join has returned: debug the child itself, with `--task`. On a host that forbids `ptrace`, a conflict's report misses the line of a store of the value already there.
