# B2300: an install shipped what the examples had left

**Status:** fixed

**Found by:** following the README as a new user, and then reading the rules for installing.

**Showed:** The README's commands leave `obj_dir`, `results` and `tools.img` in `examples`. The image is a copy of the host's `/usr`, and had 1.4 GB even with most of that left out. `make install`, `make deb` and `make bundle` would have shipped them all.

**Cause:** The whole of `examples` was installed.

**Fix:** `packaging/manual.cmake` leaves out what the manual's commands make.

**Test:** `tests/toolchain/test_install.py::test_the_manual_is_installed_without_the_journal_or_what_its_commands_leave`.

**Cost:** None.
