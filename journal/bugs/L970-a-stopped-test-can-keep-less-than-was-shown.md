# L970: a stopped test can keep less text than was shown of it

**Status:** open

**Found by:** the outside recorder's `set_back_amid_a_suite`, with seed 9706.

**Showed:** `tine logs --task` had printed 4,348 bytes of a running command. Its node was killed, and the test was cancelled while its next attempt was catching up. The run keeps 1,197 bytes.
Another test had shown 1,823 bytes, and kept none when its run was cancelled just as nodes went. All that was shown and all that was kept was a true start of the test's text.

**Cause:** A look [keeps no state but in its reader](../live-tests.md). It commits what the text rests on, so any attempt that gets as far prints the same. But a stopped test leaves what its present attempt shows
in the parting look, and that attempt may be behind, may be waiting for a slot, or may not exist.

**Fix:** None yet. The lead would have to save each piece on three disks before it is shown, as it does [a root's text](../shown.md), and a cancel or an abort would then keep the longer of that and the parting look.
Keeping the pieces in the lead's memory would not outlast the lead. Waiting for the test to catch up could hold a cancel for as long as the test had run.

**Test:** `tests/commands/test_shown_text_of_stopped_tests.py`, which is expected to fail.

**Breaks:** P157.

**Known issue:** A test that is cancelled, or whose run is aborted, can keep less text than `tine logs` had shown of it, if it has since been preempted or has lost its node.
Save what you read before you cancel, or have it printed again with `tine rerun`.
