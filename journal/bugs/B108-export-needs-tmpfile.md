# B108: with TMPDIR on a file server, some runs cannot be exported whole

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:**

1. With TMPDIR on bindfs, `export --all` of a list whose 24 MiB of files had expired exited with 4: "the backup lacks 1 of the runs; run the command again".
2. `tine export RUN /dev/stdout` into a pipe exited with 0 and said nothing, but had no trail.

**Cause:** `ScratchBlobs::Put` and `TrailCopy::Fetch` open with O_TMPFILE, and have no other way. See also [L116](L116-large-tests-are-never-saved-without-tmpfile.md).

**Fix:** Both use `CreateScratchFile`, which works on any file system.

**Test:** `tests/durability/test_file_servers.py::test_an_export_into_a_pipe_has_the_trail`, which needs root and FUSE. L116's first test covers `ScratchBlobs`.

**Cost:** None.
