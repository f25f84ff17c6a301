# S3948: private included and live files are shared

**Status:** open

**Known issue:** An included list or a `--live` file that only its owner may read does not make its run private.

**Breaks:** P120.

**Found by:** an independent tester of recent fixes, past that of [S3701](S3701-a-closed-folder-is-shared.md).

**Showed:** An included `site.toml` with `env = {TOKEN = ...}`, or a `--live` file, of mode 600 in a folder of mode 700. Bob's export of the run has the secret. 0.7.0: has no private runs of this kind.

**Cause:** `Job::Prepare` puts both in `source_paths_` without `IsPrivate`.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.
