# B122: a quick child that has ended behind a hung one stays `running`

**Status:** open

**Found by:** An independent tester of the fix to A6.

**Showed:** On three nodes, a forked child printed two lines and ended, while the one before it hung. `tine tests` called it running for 15 minutes, until `cancel`. It was shown if it made a file, or with no cluster.

**Cause:** Not found. The suspects are `VerdictGate::HoldBack` and `ListQuickAnswers`, which came with A6's fix.

**Test:** `tests/commands/test_quick_child_behind_a_hung_one.py`, which is expected to fail.

**Known issue:** On a cluster, `tine tests` can show a program's own quick child as running after it has passed or failed, if it wrote no file and an earlier one still runs. It is right once the run ends.
