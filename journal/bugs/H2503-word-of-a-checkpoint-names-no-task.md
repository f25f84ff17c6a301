# H2503: word of a checkpoint that named no task was read out of bounds

**Status:** fixed

**Found by:** the scheduler's fuzzer.

**Showed:** A forged `CheckpointKept` with an empty task made the scheduler read the four bytes before that id's text. No node sends such a message.

**Cause:** That message had no `Valid`, unlike its siblings.

**Fix:** It is refused as it is decoded.

**Test:** `CheckpointCopies.WordOfOneThatNamesNoTaskIsRefused`.
