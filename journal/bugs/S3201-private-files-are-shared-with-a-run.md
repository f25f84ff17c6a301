# S3201: a list's private files are saved with its run, for its group

**Status:** fixed

**Found by:** an independent tester of what the manual admits

**Showed:** Alice had a `.env` of mode 600 beside her list. Bob, of her group, reran her test with a variable that made it print the file.

**Cause:** The list's folder is packed whole, and a run took all its owner's groups whatever it held.

**Fix:** A run that has any file which only its owner may read gets no groups, and a warning names the file. That covers the program, inputs, `files`, packed folders, what their links lead to, and image files. `tine image` warns of such a file, and `--system` leaves out root's.

**Rejected:** to leave such files out. A test would then differ from Linux, as in W3115, and a user whose umask is 077 would have no files at all.

**Test:** `test_a_run_that_has_a_private_file_is_shared_with_nobody`, in `tests/linux_commands/test_borders_of_files.py`.

**Cost:** One stray file of mode 600, such as an editor's, keeps a night from its group until it is moved. Users with a umask of 077 share no runs. An image that 0.7.0 made does not say which of its closed folders were packed, so there only files' own permissions count.
