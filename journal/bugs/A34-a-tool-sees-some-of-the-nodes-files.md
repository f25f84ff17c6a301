# A34: a tool can read the system's programs and libraries, and `stat` any path

**Status:** open

**Found by:** an independent reader of the manual.

**Showed:** With `bash` listed as a tool, a task read `/usr/lib/os-release`, and the status of `/etc/passwd`. Rule 20 says that a tool reaches none of the node's files.

**Cause:** A tool needs its libraries and its interpreter, so Landlock allows it their folders whole. Landlock does not govern `stat`.

**Fix:** None was tried. To hide paths takes a mount namespace, which a node without root may be denied; and no list says which files a tool will load. Whether `z3`, the only tool that is listed by default, can be made to tell any of this was not tried either.

**Test:** `tests/isolation/test_confined_tools.py::test_a_tool_learns_nothing_of_a_file_that_it_does_not_need`, which is expected to fail.

**Cost:** none.

**Breaks:** P79.

**Known issue:** A listed tool can read the `bin` and `lib` folders of `/`, `/usr` and `/usr/local`, and see whether any path exists. Keep a node's credentials and data out of those folders.
