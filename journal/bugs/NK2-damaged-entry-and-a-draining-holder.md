# NK2: `ls` left out a run whose entry was damaged, while its last holder was draining

**Status:** fixed

**Showed:** in the state of [NA1](NA1-damaged-entry-hides-the-last-holder.md), `ls` succeeded without the run, and its shortened id gave 2.

**Cause:** that fix asked a draining node only for the command that was removing it. And only the 32 best ranked nodes were asked, though a run stays where it is when the cluster grows.

**Fix:** a run is left out only if every node that has not been removed says that it has none.

**Test:** `tests/one_answer/test_denials.py::test_a_damaged_entry_is_not_left_out_of_the_list_while_its_last_holder_is_draining`, which fails at cb8a028. Clusters of over 32 nodes have none.

**Cost:** while an entry is damaged, each list asks every node. If none that answers has the run, `ls` exits with 4 until the others are up or removed.
