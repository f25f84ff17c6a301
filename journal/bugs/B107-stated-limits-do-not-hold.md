# B107: what is within the stated limits fails, and what is past them crashes the command

**Status:** fixed

**Found by:** an independent tester of the stated limits

**Showed:**

1. A task failed for an output's name of about 1,100 bytes, where limits.md allows 4,096. Neither length nor limit was mentioned.
2. A list whose first key has 200,000 dotted parts ended `tine run` with SIGSEGV and no message.
3. A list of 1.5 MB, with 2,000 golden files above 60,000 tests, made the command grow by about 1 GB a second, until it was killed at 3 GiB.

**Cause:**

1. `kMostNameBytes` is 1,024 in out_files.cc.
2. The TOML library bounds the nesting of values but not the parts of a key, and walks the tables by recursion.
3. `ListFile::Read` copies the top section into every test, and the size is checked only later.

**Fix:** From rules 14 on, an output's name has the stated limit. A key of over 64 parts is refused before the file is parsed. Tests share the top's `expect`, and the rest of what they copy is counted as it is copied.

**Test:** `tests/bounds/test_stated_limits.py`, one for each.

**Cost:** One more pass over a TOML file; not measured. `--only` no longer runs a part of a list whose `logs` and patterns alone pass 128 MiB.
