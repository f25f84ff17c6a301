# W116: a second attempt at a boot timed out before text that had been shown

**Status:** fixed

**Found by:** An independent tester of resumed tasks.

**Showed:** A shared boot was killed near its `timeout`, and its next attempt was slower. The saved run lacked lines that `tine run` had shown, and the command exited with 4.

**Cause:** The log was committed before text left, but had nothing to say that the boot had not timed out by then. Only a checkpoint logged that.

**Fix:** The root logs it whenever it shows text, too.

**Test:** `Timeout.NoAttemptAtABootMayStopShortOfTextThatWasShown`, in `src/execute/task/timeout_test.cc`.

**Cost:** A boot that has a `timeout` commits its log each time that it shows text; not measured.
