# H668: a stray value in a task's exit aborted its job

**Status:** fixed

**Found by:** `test_garbage_at_the_gate_has_one_answer`, on four of its eight seeds.

**Showed:** a program that was not built to skip logic aborted its job with "skipped logic that was not idle".

**Cause:** the audit of [skipping](../skipping.md) reported a wrong skip as an exit whose `failed` was 2. Until then, every value but 0 had only failed the task.

**Fix:** the report is a word of eight bytes that no flag, count or address has.

**Test:** that one, unchanged.

**Cost:** a program that writes that very word can still abort its own job.
