# W3119: a command that times out just after `exec` replays to another hash

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** A program kept a counter in a mapped file, and started itself again for ever. Of 40 such tests that timed out, some delivered the file, and their replays withheld it.

**Cause:** A timeout is saved as a count of calls, but the old program's mappings went only when the new one was loaded, between two calls. A file that is mapped for writing is not delivered at a timeout.

**Fix:** The mappings give up their files within the call. The time at which `before` ended, which also moves between calls, is not passed on at a timeout.

**Test:** `test_a_timeout_just_after_exec_delivers_the_same_files_in_its_replay` in `tests/linux_commands/test_clock.py`.

**Cost:** none.
