# S104: a direct start makes a private file readable by all

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** The program renamed a folder of mode 700. The folder became 755 and its files 644, and its links became copies.

**Cause:** A rename was a copy of each file, and the program was never told the user's modes. So `copy_file`, too, gave a private file's copy the mode 644.

**Fix:** The root's rename is a rename on the host: see [L105](L105-a-direct-start-destroys-files.md). The program sees the true modes and the user's umask, and each file and folder is made with its mode, a child's too.

**Test:** `test_these_calls_do` and `test_the_users_umask_holds`, in `tests/commands/test_direct_start_files.py`.

**Cost:** None beyond L105's. A rename no longer reads the files into the log.
