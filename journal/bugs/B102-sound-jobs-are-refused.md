# B102: sound jobs are refused during `assign`, or by a quota that counts too much

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:**

1. While the administrator assigned other runs in a loop, a user's job with an input of 100 MiB was uploaded four times, and refused with exit code 2: "one of the run's files was not uploaded".
2. Jobs shared an image of 8 MiB, and each had 300 tiny inputs of its own. `usage` grew by 8 MiB with nearly every run, and a quota of 40 MiB refused jobs whose distinct files came to 10.

**Cause:** (from reading the code)

1. `RelayGuard`, told of a new owner, forgets what every user has uploaded.
2. `JobParts::Of` groups the inputs of a job that has over 64, and `UsageLedger` takes a whole group for one shared file.

**Fix:** For the first, a holder forgets only what users could read, and not what they have sent. The second was not tried: an entry does not name the files of its groups, so that it stays small.

**Test:** `test_an_upload_is_not_forgotten_when_other_runs_are_assigned`, which fails without that fix. Beside it is `tests/isolation/test_owners_and_quotas.py::test_a_shared_input_counts_once_among_many_small_ones`, which is expected to fail. It shows the second.

**Cost:** none.

**Breaks:** P122.

**Known issue:** If runs have over 64 inputs, one that they share may count against the quota for each run; raise the quota.

**In full:** An input that runs share counts against the quota for each, if they have over 64 inputs of which some differ.
