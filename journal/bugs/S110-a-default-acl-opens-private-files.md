# S110: under a default ACL, a direct start made private files readable

**Status:** fixed

**Found by:** An independent tester of direct starts.

**Showed:** With `umask 077`, in a folder with a default ACL, `mkdir("keys", 0700)` gave 775. Also, a new folder could lose the setgid bit of its parent.

**Cause:** A change held only the mode after the umask. Delivery guessed that 700 had been asked for as 777, and under an ACL the kernel ignores the umask.

**Fix:** A change holds the mode that was asked for, and delivery never asks for more.

**Test:** `test_a_default_acl_takes_the_umasks_place_and_no_more` and `test_a_new_folder_inherits_the_setgid_bit`, in `tests/commands/test_direct_start_files.py`.

**Cost:** Eight bytes of the input log for each change.
