# W3706: golden files that came from an `--out` folder are left out in silence

**Status:** open; fixed for copies, for links out of the packed folders, and for `--out .`

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** Golden files that were copied or linked from an `--out` folder, or delivered by `--out .`, were left out of the list's image. The suite found none, and passed. The last way was new in 0.8.0.

**Cause:** Any receipt was believed, wherever it had been written and however its files were reached.

**Fix:** A receipt records its folder's inode, and a copy's is not believed when a folder is packed. Receipts are not applied at or above the end of a link, but for the job's own `--out`, nor to the list's own folder.
To pack results within a packed folder for a link's sake would put each night behind a `latest` link into every job, so that is left.

**Test:** `tests/linux_commands/test_copied_or_linked_results_are_left_out.py`, where what is left is expected to fail.

**Cost:** A link to another job's results now packs them. With `--out .` the list's image changes with each run, as in 0.7.0.

**Breaks:** P140.

**Known issue:** Delivered files are left out of a packed folder even if a link in it leads to them, and so is a copy of an `--out` folder of 0.7.0, so a suite can miss its golden files; delete their `.tine-out`.
