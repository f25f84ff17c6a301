# S3948: private included and live files are shared

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [S3701](S3701-a-closed-folder-is-shared.md).

**Showed:** An included `site.toml` with `env = {TOKEN = ...}`, or a `--live` file, of mode 600 in a folder of mode 700. Bob's export of the run has the secret. 0.7.0 has no private runs of this kind.

**Cause:** `Job::Prepare` puts both in `source_paths_` without `IsPrivate`.

**Fix:** One check covers every file whose contents reach a run: the program, inputs, lists and what they include, live files and stdin. A live file counts even while it is empty or absent.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.

**Cost:** One `stat` for each such file and each of its folders; not timed.
