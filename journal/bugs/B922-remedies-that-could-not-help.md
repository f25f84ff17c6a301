# B922: three remedies could not help

**Status:** fixed

**Found by:** a review of what Tine assumes of other software.

**Showed:** Under Slurm's `VSizeFactor`, jobs were aborted with "cannot map a file", and `doctor` advised a `ulimit` that the job may not raise. For an etcd whose gateway was off, it said to start it. For a readable vsyscall page, the advice was to drop a boot option that is the default on RHEL 8.

**Cause:** Each remedy was written for one cause of its symptom.

**Fix:** `tine-slurm` and `doctor` name `VSizeFactor`, a 404 from etcd names `enable-grpc-gateway`, and the advice is `vsyscall=none`.

**Test:** `tests/administration/test_slurm_settings.py`, and `test_an_etcd_whose_gateway_is_off_is_told_from_one_that_is_down`.

**Cost:** `tine-slurm` runs one more short step.
