# W3705: if a list's bench was built by 0.7.0, an error in a command's log behind a link passes

**Status:** open; the false pass that was new in 0.8.0 is now a refusal

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A list had a bench of 0.7.0, and a command that wrote an error to a log behind a link. It passed. Under 0.7.0 it failed, since the link's target was not packed.

**Cause:** Whether links are followed goes by the rules of the job's program, even for a test that never runs it, but the client packed the target whatever the rules.

**Fix:** A job whose bench is of earlier rules is refused, with the link's name, if a link's folder has to be packed. To run it needs a mark in the list that says which rules its commands follow.

**Test:** `tests/linux_commands/test_an_older_bench_hides_a_commands_log.py`, where what is left is expected to fail.

**Cost:** Such a list needs its bench built again, even if no test uses the link.

**Breaks:** P140.

**Known issue:** If a list's bench was built by 0.7.0, a link to a folder outside its images refuses the job, and a log that a command or a step writes behind any other linked folder may not be searched; build the bench again.
