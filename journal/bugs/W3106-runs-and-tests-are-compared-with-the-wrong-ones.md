# W3106: runs and tests were compared with the wrong ones

**Status:** open

**Found by:** independent testers of the morning's reports, and of what the manual admits (X17).

**Showed:** the gate was green for a new failure, since it went by another bench called `Vtb`, by another section of the same name, or by a colleague's later run in the baseline's night.

**Cause:** a job was its name, and a section was its tests' name up to the last dash. The baseline was chosen for the Unix account, and not for the credential's user.

**Fix:** a job with a default name also has a place: its paths within its checkout, or else from the working folder. Sections of one name are told apart by how their seeds are given.
The baseline is the credential's own run, or else that of the user who ran the job first that night.

What is left: outside any checkout, `cd alu; tine run ...` and `cd cache; tine run ...` with the same relative paths look just like one job in two nights' folders. A gate of `run`, and `--baseline NIGHT`, prefer a run from the very same folder.
But `history` and the marks of `ls` still take them for one job, and so does a gate of a bench that has never run before.

**Test:** `tests/commands/test_baselines.py`. Its `test_each_of_those_has_a_history_of_its_own` is expected to fail.

**Cost:** a job with no `--name` begins a new history at the upgrade, and whenever its paths change.

**Breaks:** P149, P150.

**Known issue:** Outside a checkout, two benches with no `--name` that are each run from their own folder by the same relative paths share one history; give each a `--name`.
