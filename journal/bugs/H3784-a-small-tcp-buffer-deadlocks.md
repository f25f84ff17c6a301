# H3784: small TCP buffers that are set after connecting hold less than on Linux

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** With both buffers set to 4096 on a connected pair, a write of 30,000 bytes was a deadlock. Linux takes 65,482 bytes, and 0.7.0 passed.

**Cause:** Since [W3118](W3118-calls-that-pretend.md), a smaller `SO_RCVBUF` applied at once. Linux does not take back a window that it has offered.

**Fix:** A connection always holds its first window: 64 KiB, or the `SO_RCVBUF` that it had as it connected, if that is less.

**Test:** The case `small_buffers_after_connecting` in `tests/linux_commands/test_limits_and_pipes_of_commands.py`.

**Cost:** The window stays that wide, where Linux narrows it once it has been used.
