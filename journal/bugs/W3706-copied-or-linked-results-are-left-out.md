# W3706: golden files that came from an `--out` folder are left out in silence

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** Golden files that were copied or linked from an `--out` folder, or delivered by `--out .`, were left out of the list's image. The suite found none, and passed. The last way was new in 0.8.0.

**Cause:** Any receipt was believed, wherever it had been written and however its files were reached.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_copied_or_linked_results_are_left_out.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** Files that were copied with their `.tine-out`, or linked, from an `--out` folder, or delivered by `--out .`, are left out of the list's image in silence; delete the `.tine-out`.
