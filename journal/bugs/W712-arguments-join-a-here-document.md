# W712: a script that ends with a here-document loses its arguments

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** A `command` whose last line ended a here-document got none of its `args`, and the document gained the line `END "$@"`. With `args = ["+seed={seed}"]`, one simulation then counted as many passes.

**Cause:** The arguments follow a script's last word. There, that line is no longer the document's end, and dash reads on to the end of the script without a warning.

**Fix:** Such a list is refused, as one whose arguments would follow a `#` is, and the message says how to write it.

**Test:** Two cases of `test_a_bad_key_or_image_is_refused_before_anything_runs` in `tests/linux_commands/test_lists_of_commands.py`.
