# W2400: a script that read every file of an `--out` folder as text stopped at the receipt

**Status:** fixed

**Found by:** running an older reproducer again, which held with 0.6.0.

**Showed:** Python's `read_text()` over all files of the folder raised `UnicodeDecodeError`. `grep -r NAME` also matched the receipt.

**Cause:** `.tine-out` was binary, and had the files' names in it.

**Fix:** version 2 of the receipt is base64. Version 1 is still read.

**Test:** `test_a_script_that_reads_every_file_as_text_finds_only_the_tests_words` in `tests/commands/test_out_receipt.py`.
