# A6: an abort drops a test whose verdict had been shown

**Status:** fixed

**Found by:** a reader of the manual, which admitted it; then a tester of the first fix.

**Showed:** `tine tests` gave a verdict, the test's node and the lead were killed, and after `cancel` the test was `unfinished`. After the first fix that still happened to a child that
printed kilobytes and wrote no file, to a test whose own children wrote files, and on disks with under 1 GiB free.

**Cause:** A verdict was shown as soon as the lead had it. The first fix waited only for the child's *answer*, which may name text and files that nothing had saved. It also excused whatever was hard to save,
and took a save that had reached no disk for a success.

**Fix:** One rule, with or without a cluster: a child is shown once the saved progress has all that it names (`ProgressWriter::WholeChildren`). Nothing is excused.
A child with more than a little text gets a pack. Packs may take a quarter of a nearly full disk, and make do with two holders. What no worker will save, the lead fetches or has made again, and saves itself.
See [aborted-runs.md](../aborted-runs.md#saved-whole-then-shown).

A tester of that fix found that an abort still dropped saved children whose text or appended bytes passed half of the free disk: only packed files were exempt from that limit. Now a saved child is exempt as a whole (`SalvageRoom`).

**Test:** In `tests/durability`: `test_room_for_an_abort.py`, `test_unsaved_verdicts.py`, `test_shown_text_of_an_aborted_run.py`, `test_shown_files_of_an_aborted_run.py`, `test_aborts_at_random.py`, and those of `test_aborts_after_faults.py` with "shown" in their names.

**Cost:** A verdict is shown about a second later. While there is no room to save a test it is shown as `running`, at worst until the run ends. A child's text of over 2 KiB is on the disks twice until then.
A joined child that is lost before it is saved is made again at once, not at the run's end. Five added fields. Speed was not measured.

**Leads:** By reading, a cluster's abort waits for room only below 16 MiB, so one that cannot write saved text with more than that may keep no child; with 40 MiB it kept all.
And on a full local disk, a child that was not kept can be said to have been lost with its node.
A bound of 16 GiB on saved children did drop one: [L190](L190-abort-drops-a-saved-child-with-long-files.md).
