# NOG3: after an interrupted `submit`, a purge freed nothing of any later run

**Status:** fixed

**Found by:** a tester of the promises, who attacked the fix of NNX3.

**Showed:** The upload of an input was interrupted. Then another run was saved, removed and purged, and its holders kept its space for ten minutes, and a second more for each MiB of that input. That breaks P60.

**Cause:** A vault cannot tell which blobs belong to an unfinished upload, so it spared all that were put since the oldest began.

**Fix:** A blob that has been part of a file is freed with that file. If an upload wanted the same blob, it sends it again. An expected file that is whole is kept however long the collection takes.

A sibling came with the fix of NNX4. A disk that refused a write stopped sparing unfinished uploads, but a job that waits for room no longer causes a refusal. Now its question does the same, to uploads that are over 30 s old.

**Test:** `VaultTest.FreesARemovedRunWhileItSparesAnOlderUpload` and `HoldingsTest.AnOldUploadIsSparedUntilAJobLacksRoom`, each of which fails with its part of the fix undone.

**Cost:** one more statement for each file that is freed. While a job waits for room on a disk, a long upload to that disk may have to be sent again, or fail, as it did before NNX4's fix.
