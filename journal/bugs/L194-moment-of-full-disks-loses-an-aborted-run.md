# L194: after disks had been full for a moment, an abort lost all of a run

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** The disk that three nodes shared was full for 2 s. From then on `tests` and `logs` of a running job never answered, and a later `cancel` kept no text, file or verdict, though some had been shown.

**Cause:** At the write that failed, the lead's vault dropped a chunk of the run's text, which every later save named. The run moved to another lead only while this one's disk was full ([L175](L175-a-full-lead-shows-unsaved-text.md)). The abort's record failed alike, and the run was ended without results, though its saved progress was whole.

**Fix:** A lead whose vault has room, but lacks part of the progress at two saves in a row, gives the run to the next node, or to itself if it is alone. So does one that lacks a blob of an abort's record. The new lead begins from the saved progress.
A tester found three faults in the first fix. A lead that gave the run to itself did not end. The moves counted among the run's six handovers, so the seventh moment lost everything again; and after the sixth, the run never left a lead whose disk stayed full, which was new.
Now a lead that is alone stops computing before it hands over, and these moves are not counted. A lead that has saved progress may hand an abort over whatever the count.

**Test:** `tests/durability/test_unsaved_text.py::test_disks_that_were_full_for_a_moment_cost_no_shown_text`, and `test_a_run_goes_on_showing_text_after_each_moment_of_full_disks`. The abort after six other handovers has no test.

**Cost:** The root starts again, from its last checkpoint. On a single node, that takes about 8 s more, and running tasks start again too. After 50 leads in a row that packed no further task, the run is not moved for this until it is aborted.
