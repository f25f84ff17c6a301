# NK5: two old disks brought back a shorter retention

**Status:** fixed

**Showed:** `retain` lengthened the time while one node of three was down. The other two got old disks, and a run expired by the earlier setting.

**Cause:** a node rewrote its own `cluster.toml` only when nodes or members had changed, so the new retention was on those two disks alone.

**Fix:** it does so for a change of the retention too.

**Test:** `tests/durability/test_wrong_clocks.py::test_two_old_disks_do_not_bring_back_a_shorter_retention`, which fails at cb8a028.

**Cost:** a node whose file is read-only warns after `retain`.
