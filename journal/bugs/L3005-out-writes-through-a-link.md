# L3005: `--out` overwrites the user's file behind a link, and removes an input that came by a pipe

**Status:** fixed

**Found by:** an independent tester of what the manual admits

**Showed:** A user moved a result away as the golden one and left a link. The next night wrote a wrong result through the link, and the broken build then passed its `expect`. A file of an earlier night that was given as `--input NAME=<(cat FILE)` was removed as stale.

**Cause:** Outputs were written as reports are, which follow links. An input was known only by its path.

**Fix:** Before any output is written, each link below the folder that has the name of an output or of its folder is removed, with a message. A run records the contents of each of its files that was a pipe, and an earlier output with those, or with those of its stdin, is spared.

**Rejected:** to refuse the delivery, which would leave last night's results behind the link, looking new. To spare every file with an input's bytes: a stale result that equals its golden file would stay.

**Test:** `test_out_replaces_a_link_and_leaves_what_it_led_to` and `test_out_spares_what_came_through_a_pipe_and_no_other_file_with_an_inputs_bytes`, in `tests/linux_commands/test_borders_of_files.py`.

**Cost:** One `lstat` for each output in a folder that exists. A link that sent one test's folder to another disk is replaced; link the whole `--out` folder instead. A delivery into a used folder reads the input log of a run that had a client.
