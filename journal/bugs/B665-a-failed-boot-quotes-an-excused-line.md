# B665: the reason for a failed shared boot quotes a line that the list excuses

**Status:** fixed

**Found by:** trying waivers and `tine why` together with other features, from the manual.

**Showed:** a boot printed an excused `UVM_ERROR`, and later reached a `$fatal`. The run's first error was the excused line.

**Cause:** a boot is the root, whose error `FindCause` takes from its text without knowing the list.

**Fix:** It is given the job, and passes over what the boot's `excuse` covers.

**Test:** `test_a_failed_boot_is_not_blamed_on_an_excused_line` in `tests/commands/test_waivers.py`.

**Cost:** None.
