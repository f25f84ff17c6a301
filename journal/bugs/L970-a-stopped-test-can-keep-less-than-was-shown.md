# L970: a stopped test can keep less text than was shown of it

**Status:** fixed

**Found by:** the outside recorder's `set_back_amid_a_suite`, with seed 9706.

**Showed:** `tine logs --task` had printed 4,348 bytes of a running command. Its node was killed, and the test was cancelled while its next attempt was catching up. The run keeps 1,197 bytes.
Another test had shown 1,823 bytes, and kept none when its run was cancelled just as nodes went. All that was shown and all that was kept was a true start of the test's text.

**Cause:** A look kept no state but in its reader. It commits what the text rests on, so any attempt that gets as far prints the same. But a stopped test left only what its present attempt showed
in the parting look, and that attempt may be behind, may be waiting for a slot, or may not exist.

**Fix:** The lead [saves each piece before it is shown](../live-tests.md#what-was-shown), as it does [a root's text](../shown.md). A cancel or an abort keeps the longer of that and the parting look.

**Test:** `tests/commands/test_shown_text_of_stopped_tests.py` and `src/compute/engine/shown_text_test.cc`.

**Breaks:** P157.
