# L16: one wrong byte in a vault's log dropped all later runs

**Status:** fixed

**Showed:** One bit in the header of a frame, while the vault was closed, lost every later commit without a word (K13, K14).

**Cause:** SQLite takes a wrong header for the end of its log.

**Fix:** Before a recovery the log is surveyed, and one wrong byte in a header is undone. A worse break with commits after it makes the index damaged, and the salvage reads on past it. For a last commit that is ruined beyond one byte, see NX4.

**Test:** `VaultDamage.OneWrongByteInTheLogOfAClosedIndexLosesNothing` and `RunsAfterARuinedStretchOfTheLogAreSalvaged`, and `tests/durability/test_damaged_home.py::test_one_wrong_bit_in_the_log_after_a_crash_loses_no_run`, which all fail at 04c87ab.

The testers' reproducer for TINE_HOME can no longer set itself up. It flips a bit in the frames of three saves, and since [NX4](NX4-ruined-end-of-the-log.md) a save leaves none. The last test has the same runs and crash, and flips each word of the log's first two headers in turn.

**Cost:** a recovery reads the log twice. A power cut that wrote the log's unsynced end out of order now leads to a salvage.
