# W825: a model slept through writes by another compiler's code that shared a file with Tine's

**Status:** fixed

**Found by:** an independent tester, before any release had skipping.

**Showed:** a bench from plain clang wrote a signal through `rootp`, and its readers kept their old values. Its object had been joined to one of `tine-c++`'s by `ld -r`, or had the same name as one in an archive. The link gave no note.

**Cause:** the link took all code under one file's name as read by the pass, if any of it had a list of exposed signals.

**Fix:** each function must also be in `.tine.only_code`, with a tag that earlier releases did not write. Otherwise all signals are exposed. A function whose `asm` may hold data is not listed there, so it now has that effect too.

**Test:** `test_another_compilers_code_may_share_a_file_with_tines` and `test_an_earlier_tines_code_may_share_a_file_with_this_ones` in `tests/skipping/test_random_chips.py`.
