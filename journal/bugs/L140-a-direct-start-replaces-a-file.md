# L140: a direct start replaced a file that its program never meant to

**Status:** fixed

**Found by:** An independent tester of direct starts.

**Showed:** With exit code 0, each time:

1. The root renamed `golden` aside, a child wrote a new one, and the root renamed the old one back. It then held the child's bytes, and the user's only copy was gone.
2. Two benches side by side each renamed `sim.log` to the first free `sim.log.N`, or took the first `run-N` that `mkdir` gave them. Both got the same, and one log was lost.

Also, Ctrl-C dropped the root's copy of `golden`, yet delivered a child's new `golden` over the old. Now no child's file overwrites one while any change of the root's is left out.

**Cause:** A rename onto another task's file counted on a conflict, but a user's file or a link is no output, and made none. And a change did not say that its program had been told that the name was free.

**Fix:** That rename fails with `EPERM`, and a warning, as a removal of that file does. The runtime remembers each name that `stat`, `access` or `open` found free, and each folder that it made. A file that is made
or renamed there is delivered as with `O_EXCL`. To do so for every new name was ruled out: benches side by side that each write `dump.vcd` work in a plain build.

**Test:** `test_a_backup_that_is_put_back_over_a_childs_file_is_not_lost` and `test_a_name_that_was_seen_to_be_free_replaces_nobodys_file`, in `tests/commands/test_direct_start_files.py`.

**Cost:** Of two benches side by side that both make a folder and write the same name in it, the later exits with 4, where a plain build would overwrite the other's file. Its files are in its run.

**Found by a tester of the fix, and mended:** New files were delivered last, so a kill or a full disk could overwrite a file before its copy existed. A name is also known to be free from a listing, or from `O_EXCL`, and stays so through an append or a removal.
