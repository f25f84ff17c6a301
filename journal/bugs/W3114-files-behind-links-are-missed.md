# W3114: files behind a link are missing, hidden or not searched, and the suite passes

**Status:** fixed for the cases below; [W3705](W3705-an-older-bench-hides-a-commands-log.md) is left

**Found by:** three independent testers: of commands, of reports, and of a newcomer's use

**Showed:**

1. A log with an error, in a folder that was a link, was neither searched nor delivered.
2. One of `files` below a linked folder hid the rest of that folder.
3. Cases behind a link in the list's folder were missing, so `make` ran the others and passed.
4. In a project that the shell had reached through a link, a command lacked the files' usual paths.
5. A program that was started by a second hard link was told its first name, and loaded the other folder's library.

**Cause:** Each border had its own idea of a link, and none followed one to a folder.

**Fix:** See [the decision](../one-tree-of-files.md).

1. The kernel delivers what was written behind a link to a folder elsewhere. `LinkedFolders` adds the other names that a list's globs ask for.
2. The node lays `files`, and what a bench wrote, over the images by following their links.
3. What a packed folder's links lead to is packed too, unless the test's images have it. Past 8 GiB the job is refused with the link's name.
4. The links in `$PWD` are packed.
5. A process keeps the name by which its program was found.

**Test:** `tests/linux_commands/test_generated_trees.py` compares random trees with Linux. `tests/linux_commands/test_borders_of_files.py` has each case.

**Cost:** Processor time of `tine run --out`, in three alternate runs on a crowded host, beside 0.7.0 and with the other fixes of 0.8.0: 200 small commands took 2.07 to 2.08 s, for 2.08 to 2.10. Twenty in a folder of 20,000 files and
20 links took 0.66 to 0.75 s, for 0.57 to 0.63, since each now looks for links. One that wrote 5,000 files took 0.57 to 1.14 s, for 0.56 to 1.13.
A link to a large folder that no test uses now makes each submission pack it, or refuses the job. A path through a link that is neither in `$PWD` nor on the way to anything named is still absent, like any file outside the images.
