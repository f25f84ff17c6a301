# S11: removed jobs kept every node spinning in the scan

**Status:** fixed

**Showed:** a dozen jobs with 4 MiB of padding before a tree of branches left the nodes unable to run anything.

**Cause:** the search back from each `fnstsw` walked over all the padding again, and a scan could not be stopped.

**Fix:** each instruction's predecessor is found once. The scan stops when its run ends, and asks the budget for its memory first. Siblings: sorting symbols compared long names again and again, and segments that overlapped in the file made an image of sixteen times its size; such a file is now refused.

**Test:** `Scan.TakesTimeInProportionToTheCode`, `Scan.CanBeStopped` and `Program.RefusesSegmentsThatWouldMakeItLargerThanItsFile`.

**Cost:** a node needs room for ten times a program's code while it scans it. That is the real need: 3.3 MB of code, with all of libcrypto's providers, took 32 MB. With its file and image,
such a program is aborted at `--memory 64M`, where 04c87ab ran it, and runs at 80M. The tables that tell code from data (W2) and the predecessors are the new part.
