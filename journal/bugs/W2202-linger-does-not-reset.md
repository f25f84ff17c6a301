# W2202: a command's aborted connection looks as if it had ended well

**Status:** fixed

**Found by:** libuv's own tests, run as commands.

**Showed:** A program set `SO_LINGER` with no time and closed its TCP socket. Its peer read the end of the stream, where Linux gives `ECONNRESET`.

**Cause:** The option was only kept, like those that tune a network.

**Fix:** Such a close resets the peer, as one with unread input does.

**Test:** `test_closing_with_no_time_to_linger_resets_the_peer` in `tests/linux_commands/test_kernel.py`.
