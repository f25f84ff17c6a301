# B107: what is within the stated limits fails, and what is past them crashes the command

**Status:** open

**Found by:** an independent tester of the stated limits

**Showed:**

1. A task failed for an output's name of about 1,100 bytes, where limits.md allows 4,096. Neither length nor limit was mentioned.
2. A list whose first key has 200,000 dotted parts ended `tine run` with SIGSEGV and no message.
3. A list of 1.5 MB, with 2,000 golden files above 60,000 tests, made the command grow by about 1 GB a second, until it was killed at 3 GiB.

**Cause:** (from reading the code)

1. `kMostNameBytes` is 1,024 in out_files.cc.
2. The TOML library bounds the nesting of values but not the parts of a key, and walks the tables by recursion.
3. `ListFile::Read` copies the top section into every test, and the size is checked only later.

**Test:** `tests/bounds/test_stated_limits.py::test_an_output_may_have_a_name_of_over_a_thousand_bytes`, which is expected to fail. It shows the first.

**Known issue:** An output's name of over 1,024 bytes fails its task. A list with a key of very many dotted parts crashes `tine run`, and one with thousands of `expect` files above tens of thousands of tests fills its memory.
