# W3570: the gate misses a checker's new failure in plain words, beside an old one

**Status:** open

**Found by:** a developer, while fixing W3105.

**Showed:** a checker prints `FAILED parity: odd is sent as even` and exits with 1. A change makes it print `framing: no stop bit` before that too. `--fail-on new` exits with 0, and a waiver of the old failure would hold.

**Cause:** the new line is no simulator's error, matches no `fail`, and has no word such as "failed". The exit was 1 already. So nothing tells it from a new line of logging.

**Fix:** none. To compare all of the text would make an old failure new at each change of logging or of a random trace. That is done only where nothing names a cause.

**Test:** `test_the_gate_sees_a_new_failure_in_plain_words_beside_an_old_one_that_is_named` in `tests/commands/test_findings.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P150.

**Known issue:** In a test that already fails, the gate and waivers miss a checker's new complaint if it has no word such as "failed" or "error"; give the list a `fail` that matches such lines.
