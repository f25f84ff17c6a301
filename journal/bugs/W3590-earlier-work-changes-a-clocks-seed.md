# W3590: a test that seeds itself from the clock gets another stimulus when the work before that changes

**Status:** open

**Found by:** the developer who mended [W3111](W3111-host-dates-change-a-commands-stimulus.md), by reasoning.

**Showed:** Two commands of one seed ran a brief and a long program, and then read different seconds.

**Cause:** A script must be able to time its build, so the build's work moves the clock, and cocotb reads that afterwards. The kernel cannot tell a reading that times from one that seeds.
The clock starts early in a second, so a small change seldom matters to a seed of whole seconds. A seed of microseconds, as bash's `$RANDOM` has, changes with any work.

**Tried:** Under [a charge for each reading](../time-of-work.md) a build costs nearly nothing, but scripts hang. A calendar for each program would give a stamp of `date` another meaning in Python.

**Test:** `tests/linux_commands/test_clock.py::test_a_test_that_seeds_itself_from_the_clock_keeps_its_stimulus_when_its_build_takes_longer` is expected to fail.

**Breaks:** P140.

**Known issue:** A command that seeds itself from the clock, and not from `{seed}`, may get another stimulus when an edit changes the work that comes before, so `--failed-in` can pass a bug that was not fixed.
