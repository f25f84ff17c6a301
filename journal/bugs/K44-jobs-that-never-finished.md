# K44: jobs that never finished in the simulator

**Status:** partly fixed

**Showed:** four seeds of d0088e6. We read their traces at that commit.

**Cause:** 20571275 is no hang: a new lead waits four minutes for a replica of the input log whose disk hangs, and one run's wait began again with each lead, past the simulator's patience.
In 20461189 two members ran on after their logs had vanished, which 00173d1 mended. In 20425930, of three members one had an old disk and the other two never ran together, which looks like
[H16](H16-power-cut-while-a-seat-is-dropped.md). In 20057607 four disks of five hung, one for good; the third lead named a new log and then logged nothing more. We did not find out why.

**Fix:** none of its own. A run that stands still is now [started again, and in the end aborted](NG6-no-guard-against-a-stall.md). We have not shown that this ends 20057607, or that H16's fix ends 20425930.

**Test:** none, since a seed repeats only at its commit.

**Cost:** none.

**Known issue:** Once in a million simulated runs, a job stood still for five minutes after most disks had hung, and the cause is not known. Give jobs a `--timeout`.
