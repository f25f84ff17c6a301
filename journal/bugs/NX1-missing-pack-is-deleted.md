# NX1: a pack that was missing for a while was deleted when it came back

**Status:** fixed

**Showed:** A pack was moved away, cut short or overwritten, a command read it, and it was put right. Its runs stayed lost, and the next collection deleted it.

**Cause:** The index forgot its chunks for good, and a pack that no row names is garbage.

**Fix:** Before a chunk is forgotten, or a salvage drops its row, its pack is noted in `vault/doubted`. It is kept while any run lacks anything, and is read again whenever it has changed.

**Test:** `tests/durability/test_damaged_home.py::test_a_pack_that_is_missing_for_a_while_loses_nothing`, which fails at 04c87ab; `VaultDamage.APackThatIsPutRightIsTakenBack` and `ADamagedPackGoesOnceNoRunLacksAnything`.

**Cost:** one sync for each damaged pack, which keeps its space until every run is whole or removed.
