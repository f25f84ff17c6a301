# Knowing which files `--out` wrote

**The problem.** A folder that is used each night kept last night's waveforms and logs ([W120](bugs/W120-earlier-results-pass-for-new-ones.md)). With `--out .` it also has the user's sources.

| Option | Why not |
|---|---|
| Empty each test's folder | It deletes the user's files |
| Go by names | Tried. `*.log` deleted golden files, and plain names could delete a user's `coverage.dat` |
| A record in the folder | The folder would no longer equal the job's files, for `diff -r` or as the next job's input |
| Extended attributes | NFS 3 has none, and that is where a farm's results go |
| A mark in the nanoseconds of a file's time | One user's file in 10^9 has it by chance, and the whole folder must be walked |
| Compare with earlier runs' hashes | A golden file equals some run's output |

**Chosen.** A [receipt](../docs/formats/home.md#receipts) in TINE_HOME. Every doubt makes a file the user's: no receipt, a damaged one, or another inode, size or time. So does having been there first.

Not all that Tine wrote may go, since users gather several jobs in one folder, rerun a few tests into it, or feed one job's files to the next. A run replaces only its own job's files,
and those in its tests' folders, and never an input.

A default name does not show that two runs are one job ([L180](bugs/L180-out-deleted-another-benchs-results.md)). A shared test alone does not either, since every bench has a `smoke`; nor does the program's hash
where there is a list, since one bench has several. A run's record does not say whether its name was chosen, so `wait` always doubts it.

**What it gives up.** Another TINE_HOME has no receipts. A test's `stdout.log` that has none shows this, and then logs and coverage are renamed, which loses nothing if the guess is wrong.
