# W3115: a user's folder is left out of an image, and Tine's own are packed

**Status:** fixed for the cases below; [W3706](W3706-copied-or-linked-results-are-left-out.md) is left

**Found by:** four independent testers: of commands, of reports, of the morning's work, and of the design

**Showed:** A design's folder with a `cluster.toml`, and a folder of cases that was also named by `--out`, vanished from the tests, which passed. The folder of `wait --night --out`, and the live disks of `tine-slurm`, were packed into each job.

**Cause:** A whole folder was left out if it had a file of one of two names.

**Fix:** `OwnFiles` leaves out a delivered file only if a receipt has its name and contents. It leaves out a folder only if it has a cluster's configuration that passes its checksum, a node's mark, or `.tine-folder`. The first two are in the folders of earlier releases too. A `cluster.toml` that does not parse, beside a folder `credentials`, is left out with a warning. `wait --night` writes receipts.

**Test:** `test_only_tines_own_files_are_left_out_of_an_image`, in `tests/linux_commands/test_borders_of_files.py`.

**Cost:** Delivered files under 1 MiB in the list's folder are read at each submission, and so are longer ones that 0.7.0 delivered. What `wait --night` of 0.7.0 wrote has no receipt, and counts as the user's.
