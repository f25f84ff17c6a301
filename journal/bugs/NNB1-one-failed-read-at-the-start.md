# NNB1: one failed read ends a node as it starts

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8015, on a real ext4. A node was restarted after its syncs had failed, and its disk had room again. It exited with "cannot read a file: Input/output error". The next start worked.

**Cause:** `VaultIndex::NoteAllPages` reads the index past the page cache, and any error ends `Roles::Start`. A running node would have failed its vault and tried again. The message names no file. The test shows that path; that the record took it too is from reading.

**Fix:** That read now fails the vault, which the running node salvages. Any other failure to open it is tried once more, after another look for damage.

**Test:** `tests/progress/test_starting_on_a_bad_disk.py::test_one_failed_read_at_its_start_does_not_end_a_node`, which fails without the fix; and `VaultDamage.NoOneFailedReadKeepsANodeFromOpeningItsVault`.

**Cost:** none.
