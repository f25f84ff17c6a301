# B122: a quick child that has ended behind a hung one stays `running`

**Status:** fixed

**Found by:** An independent tester of the fix to A6.

**Showed:** On three nodes, a forked child printed two lines and ended, while the one before it hung. `tine tests` called it running for 15 minutes, until `cancel`. So it did a child with 3,000 children.

**Cause:** A look asked for a save, and waited `2s / 4` for it, which in whole seconds is none. So the thread that saves was never started, unless the run had text or a pack.
And a result that is too large to travel was read only for a listed test.

**Fix:** That time is in milliseconds. A look reads any unjoined child's large result, once. A search found no other constant of time that is divided down to zero.

**Test:** `tests/commands/test_quick_child_behind_a_hung_one.py`.

**Cost:** A large result that waits for its join may be decoded twice. A look spends up to 2 s on that, and leaves the rest to the next.
