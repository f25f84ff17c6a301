# W3116: permissions, holes and `/dev/shm` are lost between the host, the steps and `--out`

**Status:** fixed for commands and steps; [W3600](W3600-hard-links-and-pipes-do-not-cross.md), [W3601](W3601-a-bench-has-no-permissions.md) and [W3602](W3602-out-dates-files-at-delivery.md) are left

**Found by:** four independent testers: of commands, of outside suites, of reports, and of what the manual admits

**Showed:** `after` found every file executable, and nothing in `/dev/shm`. A read-only golden file was writable, so a script overwrote it and passed. A delivered script could not be run. `tar --sparse` packed 256 MiB of holes. The manual's own `outputs` dropped a waveform in silence.

**Cause:** Only a file's bytes crossed each border. The kernel added the owner's bits to every mode, and kept no record of holes.

**Fix:** From rules 16, a step tells of permissions, holes and folders' times, also where it changed nothing else. Images list their holes, and a list has those of its `files`, with their permissions and times. A delivered file's permissions are in the name of an empty output beside it. A dropped waveform gets a warning. See [the decision](../one-tree-of-files.md).

**Test:** `tests/linux_commands/test_generated_trees.py` and `tests/linux_commands/test_borders_of_files.py`.

**Cost:** A script in `files` must be executable on the host, and a read-only file cannot be written without `chmod`, as on Linux. Each output whose mode is not 644 adds an entry to the record. For time, see W3114.
