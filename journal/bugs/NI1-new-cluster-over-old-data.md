# NI1: `up` made a new cluster over one that had lost its cluster.toml

**Status:** fixed

**Showed:** With the cluster's own file missing, every command advised `up --nodes N`, which wrote a new authority and new addresses over the old data.

**Cause:** Only that file marked the folder as taken.

**Fix:** A folder in which a node has data is refused, with a message that says from where to copy the file.

**Test:** `tests/one_answer/test_identity.py::test_a_cluster_whose_own_file_is_lost_is_not_made_anew_over_its_data`, which fails at 04c87ab.

**Cost:** None.
