# W412: a command's shared mapping shows a file's old bytes

**Status:** fixed

**Found by:** an independent tester of commands. The manual had admitted it.

**Showed:** Python mapped a file of the list's folder to read it, and wrote to it through another descriptor. The mapping gave the old bytes, where Linux gives the new ones, and the test passed.

**Cause:** Such a mapping is of the image, and the first change moves the file out of its image.

**Fix:** That change now fails the test by name. Copying each file that is mapped in this way would make it work, but would cost every test the memory of its large, read-only data.

**Test:** A row of `REFUSALS` in `tests/linux_commands/test_kernel.py`.

**Cost:** A command that does this fails even if it never reads the mapping again. It can copy the file first.
