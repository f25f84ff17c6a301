# L175: a lead with a full disk showed text that a cancel then dropped

**Status:** fixed

**Found by:** a tester who checked a record of requests.

**Showed:** Only the lead's disk of five was filled. `tine run` showed 1,260 lines, and after `cancel` the run had 1,206. Meanwhile `logs` said that the run had lost its lead.

**Cause:** `ProgressKeeper::Save` took a save that had reached no disk for a success, so that full disks would not hide text. Nothing moved such a run, nor one whose lead had failed to write a burst of text, and so showed no more.

**Fix:** That save fails, so its text and steps wait. If the lead's disk is full, it gives the run to the node with most room. The workers keep their tasks, as when a lead is lost.

**Test:** `tests/durability/test_unsaved_text.py`. The tester's case now keeps all 1,260 lines.

**Cost:** While no disk has room, a running job's new text and steps are not shown, and commands that ask for them fail. The move starts the root again, from its last checkpoint.
