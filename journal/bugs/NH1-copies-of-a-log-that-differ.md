# NH1: a new lead held five times the input log, if its copies differed

**Status:** fixed

**Showed:** After a power cut that left the three copies of an 80 MiB log with different ends, the new lead of 256 MiB peaked at 438.

**Cause:** H9's fix shared only copies that were alike to the byte. Each other was kept, and parsed beside the longest.

**Fix:** Only the longest is kept, and of the others only how sound they are. It is parsed once, when it is adopted.

**Test:** `tests/progress/test_waits.py::test_a_new_lead_needs_no_more_memory_for_copies_of_the_log_that_differ`, which fails at 04c87ab and with H9's fix alone; and `InputLog.KeepingOnlyTheLongestCopyChangesNoChoice`.

**Cost:** A take-over checks the longest copy up to seven times, instead of up to three.
