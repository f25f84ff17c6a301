# B901: all of a night's timeouts are one group

**Status:** fixed

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** One bench's timeouts vanished under another's heading, and gave only a tick.

**Cause:** Their reasons differ only in numbers.

**Fix:** A group of timeouts is one job's. From rules 15 the reason has the time of the last evaluation, which no signature includes.

**Test:** `tests/commands/test_groups_of_timeouts.py`.
