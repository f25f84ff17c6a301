# NOL3: a slow upload was given up again and again for answers that fit

**Status:** fixed

**Found by:** a tester who attacked the fix of NOG3.

**Showed:** Three disks of 160 MiB were almost empty. An input of 48 MiB was sent at about 1 MiB a second, while other jobs each wrote 170 MiB of zeros. The holders dropped the upload every 40 s, and `submit` failed.

**Cause:** It came with the fix of [NOG3](NOG3-an-abandoned-upload-keeps-purged-runs.md). A node gave up its older uploads whenever it was asked for more room than it had, and a lead asked for an answer's whole size, before shared chunks were counted or other nodes tried.

**Fix:** The lead's first question asks for nothing. It asks for room only once it knows that the job must wait.

**Test:** `Room.UploadsAreGivenUpOnlyForAnAnswerThatMustWait`, which fails with the fix undone.

**Cost:** one more message to each full node, for each look of a job that waits.
