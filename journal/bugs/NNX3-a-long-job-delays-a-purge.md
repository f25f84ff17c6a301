# NNX3: a purge frees nothing on a node that leads an older job

**Status:** fixed

**Found by:** a reader who attacked the fixes of NNI2 and K55.

**Showed:** Staged. A job was under way while another run was saved, removed and purged. Its lead kept that run's space. That breaks P60.

**Cause:** A lead's blobs are not pinned until its run is saved, and the vault did not know who put a blob. So it spared all that were put since the oldest of its node's runs began.

**Fix:** A lead puts its blobs through a `Hold`, and the vault spares just those, for as long as the hold lasts. That rests on no clock.

**Test:** In `tests/progress/test_waiting_jobs.py`, `test_a_long_job_does_not_keep_its_leads_disk_full` and `test_a_lead_frees_the_outputs_of_a_purged_run_and_keeps_the_text_of_an_older_one`, which fail at 17e3f3b. `VaultTest.FreesAllButWhatIsHeldWhoeverElseHasPutIt`.

**Cost:** up to 32 bytes of the lead's memory for each blob of a run's results and trail. A collection deletes blobs with two statements each, where it took two for a batch. Not timed.
