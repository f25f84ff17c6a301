# L3002: running tests lost their logs at a cancel, or at the end of a Slurm job

**Status:** fixed

**Found by:** independent testers of clusters under faults, and a review of the design. Later testers found it again as L3541, L3542 and L3544.

**Showed:** Running tests kept nothing if the lead was silent, was full or died during the abort, or if their node stalled for two seconds. SIGTERM to every process killed the sandboxes first, so `tine run` kept no text and `tine-slurm --join` saved no task.

**Cause:** The only copy of a parting look was in the memory of the lead that took it. A new lead asked no worker unless the run had progress. The old one asked only those that had answered within 2 s. Sandboxes ignored SIGTERM only if their node did.

**Fix:** [The test's node keeps the look](../endings.md), and every lead that records an abort asks every node that has a test. Each sandbox ignores the signals that come from outside.

**Test:** `tests/durability/test_every_ending.py`.

**Cost:** A cancel waits up to 7 s for a worker that has just failed. A node keeps up to 96 MiB of parting looks until the abort is recorded. A tool's process still ends at SIGTERM: see L3611 and W3612.

**Breaks:** P54, P130.
