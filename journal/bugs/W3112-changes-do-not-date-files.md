# W3112: files' times leave make or Python with stale results

**Status:** fixed for the cases below; [W3708](W3708-a-driver-that-logs-loads-a-stale-module.md) is left

**Found by:** independent testers of commands, of admitted bugs and of public reports.

**Showed:** Tests passed with stale results: a module that one process wrote again after seconds of work; a file that was patched through a mapping; a file that was moved into a packed folder; a `touch` by `before`; and a folder that `files` gave.

**Cause:** The clock moved to a new second only after a process had ended. Nothing dated a write through a mapping. Images gave a folder its newest entry's time, a step passed on only the times of files whose bytes had changed, and all `files` had one time.

**Fix:** A change to a file that was read, and whose time was asked by name, first steps the calendar to a new second; so does a file that takes its name, and a change to any file that was read, after work that was not counted. A file that is mapped for writing is compared with what it was, at `msync`, `munmap`, `exec`, exit and `stat`.
A write to a named pipe dates it. Folders, `files` and a step's `touch` keep their times across each border.

**Test:** `test_random_changes_date_the_files_that_they_do_on_linux`, `test_a_module_that_one_process_writes_again_is_loaded_again` and `test_a_file_that_is_still_mapped_has_been_dated_by_its_msync` in `tests/linux_commands/test_clock.py`.

**Cost:** A mapped file of up to 4 MiB is read once more at each of those calls. A longer one is dated even if it is unchanged, so make may build more than on Linux.
