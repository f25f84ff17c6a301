# W3949: three refusals leave the night green

**Status:** open

**Known issue:** A job that is refused for `--memory`, for `--live` with `submit`, or for a long `--name` leaves no failed run in its night; check the exit code.

**Breaks:** P150.

**Found by:** an independent tester of recent fixes, past that of [W3747](W3747-a-job-refused-for-a-flag-leaves-its-night-green.md).

**Showed:** `run --memory 32M`, `submit --live ...` or a `--name` over 256 bytes exits with 2, and `wait --night` with 0. 0.7.0: has it.

**Cause:** By reading: the first two are refused outside the three places that call `RecordRefusal`, and the refusal's own run has the long name too.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.
