# K15: a byte that goes wrong in memory is believed

**Status:** partly fixed

**Showed:** one bit of a logged value was flipped in the lead's memory. The run was acknowledged, and could never be replayed: "malformed input log". A second attempt at the task was given the wrong value.
One bit of a running task's own memory gives a wrong answer.

**Cause:** the lead keeps the whole log for as long as the job runs, with a hash of each chain that it never checked again.

**Fix:** it checks a chain before it gives it to an attempt, and every chain as it saves the log. If one is wrong at the end, another lead takes the run, from the replicas; if for an attempt, that attempt fails.
For a running task no fix is possible short of computing everything twice: a wrong byte there cannot be told from a store. The same goes for any value before its first checksum.
A fork's description is checked as each child ends, on whichever node, and at each join. The root's text and steps are checked as it ends, and the record that is saved against its output hash.

**Test:** the first two of `tests/semantics/test_wrong_bytes_in_memory.py`, which fail at 04c87ab; the second only because a fork happened to disagree. `test_text_that_changes_in_its_lead_is_not_saved_as_the_answer`, `Lead.GivesNoResultOfAChildWhoseForkHasChangedInMemory` and `Children.AJoinFailsIfItsForkHasChangedInMemory`. `test_a_byte_that_changes_in_a_running_task_changes_no_answer` is expected to fail.

**Cost:** a log is hashed once more, and a task's chain once for each attempt at it. A fork is hashed for each child and each call that joins, and each of the run's steps twice more. Not timed.

**Known issue:** A bit that flips in a host's memory, in a running task or in a value that has no checksum yet, can give a wrong answer. Use ECC memory. `tine replay` finds such an answer afterwards.
