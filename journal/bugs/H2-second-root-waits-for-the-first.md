# H2: the root's second attempt waited for a lock that its first held

**Status:** fixed

**Showed:** After one worker was killed, a job whose children print hung for good.

**Cause:** The root fetched its children's text inside `Leadership::Publish`, under a lock, with a reader that did not stop with the attempt.

**Fix:** The attempt reads the text itself, as it reads all else, and hands the lead the bytes. Nobody waits for a blob under that lock.

**Test:** `tests/progress/test_waits.py::test_a_root_that_waits_for_lost_text_can_be_run_again`, which fails at 04c87ab.

**Cost:** One more copy of bulky text, 256 KiB at a time.
