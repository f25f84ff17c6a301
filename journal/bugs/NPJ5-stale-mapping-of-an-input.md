# NPJ5: a mapping or a descriptor of an input did not show a write to it

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** A task mapped an input by its relative name with `MAP_SHARED`, then wrote to that file. The mapping kept the old bytes, and the run was `ok`. So did a parent's descriptor, after its child had written.

**Cause:** A read-only mapping of an input is the input itself, and was not recorded, since inputs never used to change.

**Fix:** It is recorded if it is shared and under `/out`, so the write fails the task, like any under a shared mapping. A read of an input whose name has since been made fails too.

**Test:** `tests/programs/files/changing_an_input_under_its_mapping_fails.cc` and `reading_an_input_that_was_replaced_fails.cc`.

**Cost:** One call of the node for each read of an input by its name in the working folder.
