# B4: three wrong bytes shut every command out of TINE_HOME

**Status:** fixed

**Showed:** With the first page of the index ruined, every command failed for good. A node salvaged, but lost all its manifests (K14).

**Cause:** Only a command that had opened the vault salvaged it; and that page names the tables.

**Fix:** A command that cannot open the vault salvages it, once it is alone. The salvage uses the first page of an empty index in place of a ruined one, so no run is lost.

**Test:** `tests/durability/test_damaged_home.py::test_a_ruined_first_page_of_the_index_loses_nothing`, which fails at 04c87ab.

**Cost:** none.
