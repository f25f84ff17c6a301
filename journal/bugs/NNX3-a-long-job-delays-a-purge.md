# NNX3: a purge frees nothing on a node that leads an older job

**Status:** open, not tried

**Showed:** Staged. A job was under way while another run was saved, removed and purged. Its lead kept that run's space. That breaks P60.

**Cause:** A lead's blobs are not pinned until its run is saved, and the vault does not know who put a blob. So it spares all that were put since the oldest of its node's runs began ([acknowledgement.md](../acknowledgement.md)).

**Fix:** None yet. The vault would have to tell a lead's puts from a holder's. A mistake there would free a part of an answer.

**Test:** `tests/test_waiting_jobs.py::test_a_long_job_does_not_keep_its_leads_disk_full`, which is expected to fail.

**Cost:** none.

**Known issue:** `tine bin purge` does not free a run's space on a node that is still leading a job from before that run was saved. The space is freed when that job ends. If the disk is full, purge older runs, or cancel that job.
