# NNB1: one failed read ends a node as it starts

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 8015, on a real ext4. A node was restarted after its syncs had failed, and its disk had room again. It exited with "cannot read a file: Input/output error". The next start worked.

**Cause:** `VaultIndex::NoteAllPages` reads the index past the page cache, and any error ends `Roles::Start`. A running node would have failed its vault and tried again. The message names no file. The test shows that path; that the record took it too is from reading.

**Fix:** none yet.

**Test:** `tests/test_starting_on_a_bad_disk.py::test_one_failed_read_at_its_start_does_not_end_a_node`, expected to fail.

**Cost:** none.

**Known issue:** A node whose disk gives one read error just as it starts exits with "cannot read a file". Nothing is lost. Start it again, as systemd does.
