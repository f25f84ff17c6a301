# L14: a passing read error deleted sound data

**Status:** fixed

**Showed:** A pack gave EIO or EACCES for a while. The salvage dropped its rows, and the next collection deleted it. The same error on the index dropped every manifest.

**Cause:** A salvage took what it could not read for damaged.

**Fix:** Such a pack or index is noted in `vault/unread`, and nothing that it may hold or pin is deleted. The vault is salvaged again when it can be read. Errors of `stat` and shortages now fail a salvage, where they dropped rows.

**Test:** `tests/durability/test_damaged_home.py::test_a_read_error_that_passes_loses_nothing[pack]` and `VaultDamage.WhatCannotBeReadDuringASalvageIsKeptAndTakenBack`, which fail at 04c87ab.

**Cost:** a pack with a bad sector keeps its space until `vault/unread` is deleted. A node leaves for a second salvage.
