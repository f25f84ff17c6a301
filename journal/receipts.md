# Knowing which files `--out` wrote

**The problem.** A folder that is used each night kept last night's waveforms and logs ([W120](bugs/W120-earlier-results-pass-for-new-ones.md)). With `--out .` it also has the user's sources.

| Option | Verdict |
|---|---|
| Empty each test's folder | It deletes the user's files |
| Go by names | Tried. `*.log` deleted golden files, and plain names could delete a user's `coverage.dat` |
| Extended attributes | NFS 3 has none, and that is where a farm's results go |
| A mark in the nanoseconds of a file's time | One user's file in 10^9 has it by chance, and the whole folder must be walked |
| Compare with earlier runs' hashes | A golden file equals some run's output |
| Receipts in TINE_HOME, with inodes and times | Built, and released in 0.6.0. Another TINE_HOME, a copied folder and a killed command each left stale files. Three guesses grew around that: renaming doubtful files, knowing logs by their names, and knowing inputs by their contents |
| A receipt in the folder, with hashes | Chosen. It had been turned down because the folder no longer equals the job's files. But `--input` can skip one name, and `diff -r` takes `-x` |

**The rule.** A file is Tine's if [the receipt](../docs/formats/receipt.md) has its name and its contents. That is synced before the first file is written, so a kill leaves no file without one.
A user's file that an output has overwritten is Tine's from then on: its old bytes are gone either way, and sparing it would keep a folder of an earlier release stale for ever.

Not all that Tine wrote may go, since users gather several jobs in one folder, rerun a few tests into it, or feed one job's files to the next. A run replaces only its own job's files,
and those in its tests' folders, and never an input.

A default name does not show that two runs are one job ([L180](bugs/L180-out-deleted-another-benchs-results.md)). A shared test alone does not either, since every bench has a `smoke`; nor does the program's hash
where there is a list, since one bench has several. So the paths of the program and the list must agree too.

**What `wait` must know.** All of a job's paths would not fit in etcd: a list may name 60,000 files. Only a file that a receipt names can be removed, so only those are recorded, and most jobs have none.
To mark them in the receipt at submission was weighed, but `submit` would then write in folders that it was only asked to read.

**The lock** is on the receipt and not on the folder, since NFS keeps a folder's lock to one host. Deliveries into one folder therefore take turns, which the sum below needs anyway.

## The sum of a folder

A rerun of the failures replaced the night's `coverage.dat` with its own ([W330](bugs/W330-a-rerun-replaced-the-summed-coverage.md)). Adding the two sums would count a test twice after `--only`, or after a second `wait`.
So the command adds up the files that are in the folder, with the code that a run uses. A wrong guess on the way was to do so even when only `coverage.dat` is asked for. A script that fetches the sum and then one test would
have got the sum of last night's tests.

## A file that is only appended to

A direct start copied the whole file as it was opened ([W152](bugs/W152-small-faults-of-a-direct-start.md)).

| Option | Verdict |
|---|---|
| Store the tail under another name | Every use of a stored name would need an offset, and two tasks that write one file would no longer conflict |
| Leave zeros, and log how many | The log also has tasks whose files were dropped, so a reader would have to guess from the zeros |
| Leave zeros, and say how many in a second output | Chosen. It is merged, kept and lost with the first. A run of zeros is stored as one chunk |

Reads of that part go to the user's file. Any change but an append or the root's rename copies it first, as before.
