# B108: with TMPDIR on a file server, some runs cannot be exported whole

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:**

1. With TMPDIR on bindfs, `export --all` of a list whose 24 MiB of files had expired exited with 4: "the backup lacks 1 of the runs; run the command again".
2. `tine export RUN /dev/stdout` into a pipe exited with 0 and said nothing, but had no trail.

**Cause:** (from reading the code) `ScratchBlobs::Put` and `TrailCopy::Fetch` open with O_TMPFILE, and have no other way. See also [L116](L116-large-tests-are-never-saved-without-tmpfile.md).

**Test:** `tests/durability/test_file_servers.py::test_an_export_into_a_pipe_has_the_trail`, which is expected to fail. It shows the second, and needs root and FUSE.

**Known issue:** If TMPDIR lacks O_TMPFILE, as on NFS, a run with many expired files cannot be exported, and an export into a pipe drops its trail in silence. Set TMPDIR to a local folder.
