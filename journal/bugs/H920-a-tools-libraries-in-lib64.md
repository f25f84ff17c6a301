# H920: a tool whose libraries were in `lib64` could not start

**Status:** fixed

**Found by:** a review of what Tine assumes of other software.

**Showed:** It exited with 127, and its job was aborted. That layout is usual on RHEL.

**Cause:** Landlock allowed only the `lib` beside its `bin`.

**Fix:** It allows `lib64` too, there and in `/usr/local`.

**Test:** `test_a_tool_finds_its_libraries_in_lib64` in `tests/commands/test_other_hosts.py`.

**Cost:** None.
