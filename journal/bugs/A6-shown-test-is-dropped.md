# A6: an abort drops a test whose verdict had been shown

**Status:** open

**Found by:** a reader of the manual, which admitted it.

**Showed:** `tine tests` gave a verdict, the test's node and the lead were killed, and after `cancel` the test was `unfinished`.

**Cause:** A verdict was shown as soon as the lead had it. Its pack came a second later, and the progress that names the pack up to 10 s after that. A test that was lost meanwhile ran again only at the run's end, for which an abort waits 15 s.

**Fix:** `VerdictGate` shows a child as running until the saved progress has it, and has one that is lost before then run again at once. Quick children with no files, which no pack has, are saved with the progress.
What cannot be saved is still shown, since full disks would otherwise hide a night's failures. So is a joined child of a program's own fork that is lost in that second: to run it again might restart the root.

**Test:** `tests/durability/test_aborts_at_random.py`; in `test_aborts_after_faults.py`, `test_a_test_that_is_shown_outlasts_a_power_cut_at_that_moment` and `test_tests_that_are_lost_before_they_are_saved_run_again`. `test_a_test_is_saved_before_it_is_shown_on_small_disks_too` is expected to fail.

A tester of the fix found two more ways, whose tests are expected to fail: `test_shown_text_of_an_aborted_run.py` and `test_shown_files_of_an_aborted_run.py`.

**Cost:** A verdict is shown about a second later, and asking for it may cause a write to etcd. Two added fields. Speed was not measured.

**Known issue:** While fewer than three nodes have 1 GiB free, verdicts are shown before they are saved; so too if a local test's files take over a quarter of the free disk. An abort that follows the loss of their node or process names those tests as unfinished. So it may a forked child that printed kilobytes and wrote no file, or, for a second, a test whose own children wrote files.
