# H3632: a step takes no checkpoint

**Status:** open

**Known issue:** A long `before` or `after` starts again at each lost node or preemption; make such a test one `command`, which takes checkpoints.

**Breaks:** P100, P141.

**Found by:** a reader of the manual and the journal.

**Showed:** A command and a `before` ran the same endless loop. When the command had been saved twice, the step had not been saved at all.

**Cause:** Only the bench's part of a test with steps takes checkpoints.

**Fix:** none has been tried. A step is a command, and could be saved as one is.

**Test:** `test_a_long_step_takes_checkpoints` in `tests/linux_commands/test_sound_flows.py`.
