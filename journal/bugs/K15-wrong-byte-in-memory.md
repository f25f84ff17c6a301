# K15: a byte that goes wrong in memory is believed

**Status:** a limit

**Showed:** one bit of a logged value was flipped in the lead's memory. The run was acknowledged, and could never be replayed: "malformed input log". A second attempt at the task was given the wrong value.
One bit of a running task's own memory gives a wrong answer.

**Cause:** the lead keeps the whole log for as long as the job runs, with a hash of each chain that it never checked again.

**Fix:** it checks a chain before it gives it to an attempt, and every chain as it saves the log. If one is wrong at the end, another lead takes the run, from the replicas; if for an attempt, that attempt fails.
In a running task a wrong byte cannot be told from a store, and the same goes for any value before its first checksum. So the contract now says that Tine trusts memory, and [`--verify`](../verifying.md) computes everything twice for those who do not.
A fork's description is checked as each child ends, on whichever node, and at each join. The root's text and steps are checked as it ends, and the record that is saved against its output hash.

**Test:** the first two of `tests/semantics/test_wrong_bytes_in_memory.py`, which fail at 04c87ab; the second only because a fork happened to disagree. `test_text_that_changes_in_its_lead_is_not_saved_as_the_answer`, `Lead.GivesNoResultOfAChildWhoseForkHasChangedInMemory` and `Children.AJoinFailsIfItsForkHasChangedInMemory`. `tests/one_answer/test_verify.py` flips a bit in a running task: without `--verify` the answer is wrong, and with it the run is aborted.

**Cost:** a log is hashed once more, and a task's chain once for each attempt at it. A fork is hashed for each child and each call that joins, and each of the run's steps twice more. Not timed.

**Left:** only computing twice can find a wrong bit in a running task. `test_verify.py::test_no_flipped_bit_changes_an_answer` was expected to fail.

**Limits:** P1, P42.

**Why it is a limit:** Only computing twice finds a flipped bit. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/one_answer/test_verify.py::test_a_flipped_bit_gives_a_wrong_answer_without_it` asserts what happens, in place of the test that was expected to fail.
