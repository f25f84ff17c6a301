# S7: under Slurm, another account had a node overwrite the owner's file

**Status:** fixed

**Showed:** Another account made the node's folder under `--data-dir` first, with a link in it.

**Cause:** The name could be foreseen, nobody checked whose the folder was, and small files were written through links.

**Fix:** `tine-slurm` makes the folder for its user alone, and starts no node in one that is a link or another's. Small files are not written through a link.

**Test:** `tests/administration/test_slurm.py::test_a_data_folder_that_was_planted_is_not_used`, which fails at 04c87ab.

**Cost:** Whoever makes that folder first keeps the allocation from starting, with a message.
