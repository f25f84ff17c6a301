# A32: an import's index could disagree with its record

**Status:** fixed

**Found by:** a second reader of release 0.5.0.

**Showed:** In a unit test, results with one bit changed in the index's pages passed the check that holders make of an import. A reader of some files, as `wait --only` is, then got other files or packs than a reader of all, or an error.

**Cause:** Only the index's outline was compared with the record.

**Fix:** The whole index is made again from the record, and must be the same bytes.

**Test:** `ResultsIndex.NoPageThatDisagreesWithItsRecordIsAccepted`, which fails without the fix. No fuzzer was run.

**Cost:** the lead of a run of over 1,024 files, and each holder of such an import, encodes their names once more.
