# NOH4: three small false answers of the commands

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** `tine run` exited with 2 after making a run, if a file was in the way of an output's folder. `--seed 010` was seed 8, and `--step 010` step 8. gdb called `exit(139)` a segmentation fault.

**Cause:** Every failure to make a folder was bad input. Numbers were parsed in the base that their prefix suggested. Any status from 129 to 159 was taken for a signal.

**Fix:** It exits with 4. Leading zeros are dropped from every whole number on the command line; `0x` still means hexadecimal. A task that exited is told by its reason.

**Test:** `test_a_folder_that_cannot_be_made_for_an_output_is_not_called_bad_usage`, `test_a_number_that_is_padded_with_zeros_is_decimal` and `test_an_exit_status_is_not_called_a_signal`. Each fails without its fix.

**Cost:** A script that gave `--seed 010` now gets another seed.

A tester of the fix found that it had missed `--priority`, which is mended, and is in the same test.
