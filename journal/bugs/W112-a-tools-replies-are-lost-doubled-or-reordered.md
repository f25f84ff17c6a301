# W112: A tool's replies were lost, doubled or reordered

**Status:** a limit

**Found by:** an independent tester of interrupted tests

**Showed:** After a child's `pclose`, its parent's failed and the reply was missing. Children that never used their parent's solver added its reply to its file again. `2>&1` gave lines in a new order on each run.

**Cause:** The C library's list of `popen` streams was merged. Any wait served every tool in the table, and so started a copy of each inherited one. A tool always had two pipes.

**Fix:** That list, and the variables of `system`, are each task's own. A task serves only the tools that it has started or used. Two streams that lead to one place share one pipe.

**Test:** `tests/semantics/test_beside_tools.py::test_replies_come_once_and_in_order`.

**Cost:** After `2>&1`, a fresh tool must repeat its stderr exactly too.

**Left:** an independent tester of the fix found more. `tests/semantics/test_joined_streams_of_a_fresh_tool.py` has the cases, and one was expected to fail.

One pipe keeps the order and loses which stream a byte came from; two pipes do the reverse. Letting any line differ would take another solver's replies for the logged ones, so the abort, which names the remedy, stays.

**Limits:** P99.

**Why it is a limit:** A tool that does not repeat itself cannot be resumed, and the abort says so. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/semantics/test_joined_streams_of_a_fresh_tool.py::test_a_warning_that_varies_aborts_the_job_by_name` asserts what happens, in place of the test that was expected to fail.
