# H3303: tests go to nodes that are too small, stop each other, or are charged for shared pages

**Status:** open

**Known issue:** A list can be aborted by one node that is too small for a test or by a command whose processes share much memory, and commands that do not all fit stop each other over and over; use nodes of one size with ample `--memory`, and set `memory` and `cost`.

**Breaks:** P155, P73, P64.

**Found by:** independent testers of commands, reports and limits.

**Showed:**

- A night that fits every other node was aborted by one small transient node, even with the key `memory`.
- 32 commands of 100 MiB took 1,007 attempts on 16 slots and 512 MiB, and the node's processes peaked at 1,490 MiB.
- A checker of 130 MB, with a pool of eight processes, was given up on a node of 512 MiB.

**Cause:** (from reading the code) A test that is given up on one node is not tried on a larger one, and tests of unknown length are lent with no look at the borrower's room. One that gave way goes back to its queue with no pause and no size. `TakeCensus` adds up the processes' resident sizes, shared pages and all.

**Fix:** none has been tried. A stopped test should go on with its size known, on a node that has room. Count each shared page once.

**Test:** `test_a_command_is_charged_once_for_what_its_processes_share` in `tests/bounds/test_lists_that_fit.py`. The other cases have none.
