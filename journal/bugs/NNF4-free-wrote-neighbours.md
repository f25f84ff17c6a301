# NNF4: a store beside the bytes that a sibling copied and freed conflicted

**Status:** fixed

**Showed:** One child stored to a block's tenth byte. The next copied its first eight and freed it. They conflicted, though rule 4 says that neighbouring bytes never do. At `-O0` it was enough to read one field and `delete` the object.

**Cause:** [W19](W19-writes-lost-in-silence.md)'s table of copied bytes had one bit for 16 of them.

**Fix:** It is exact: long copies are kept as ranges, and short ones as a bit for each byte.

**Test:** Rule 4 has since changed, and such a store conflicts ([frees.md](../frees.md)). `tests/programs/conflict/freeing_writes_all_of_a_block.cc` holds the new rule.

**Cost:** Copies under 3 KiB take up to a sixth of the memory that they were made from, where it was 1%. Longer ones take next to nothing.
