# W152: a direct start's descriptor, link or hard link led to the wrong file

**Status:** fixed

**Found by:** An independent tester of the clients.

**Showed:** An open file that another process had replaced turned into the new one, once the program renamed, removed or appended to that name. `rename("latest/", ...)` moved the link's target. A root's append by a second hard link was lost after a child wrote the first. An append to a file of over 1 GiB aborted the run.

**Cause:** Descriptors followed a path, not a file. A last slash followed a link for every call. A join does not merge which file a name stands for. A file that is opened to write is copied whole.

**Fix:** A descriptor follows only its own file; if the name has become an output, a read fails by name. Those calls give `ENOTDIR`. Delivery refuses two outputs of one file. A will now says which output stands for which of the user's files, so the parent follows it. A call that makes or removes a name never follows a last slash, and gives Linux's error.

A file that is opened only to append now has zeros in the place of its first part, and a second output says how many. `tine wait --out` gives the rest, under `.tine-appended`. See [receipts.md](../receipts.md#a-file-that-is-only-appended-to).

**Test:** `tests/commands/test_direct_start_files.py`, from `test_an_append_does_not_store_the_whole_file` on.

**Cost:** None.
