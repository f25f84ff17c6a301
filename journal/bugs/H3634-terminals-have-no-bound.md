# H3634: a command can open terminals without bound

**Status:** open

**Known issue:** A command that raises its limit on files and opens terminals until it is refused runs into its `timeout`; bound the loop.

**Breaks:** P140.

**Found by:** a trial of stressors.

**Showed:** Linux refuses the 4,097th. A command had opened over 12,000 after 5 s, and timed out.

**Cause:** Only the limit on open files bounds them.

**Fix:** none has been tried. Refuse them past Linux's default.

**Test:** `test_a_command_that_opens_terminals_is_refused_one_in_the_end` in `tests/linux_commands/test_sound_flows.py`.
