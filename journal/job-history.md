# A job's history

A trial as a verification lead found nothing that showed a test's past, a pass rate, or the commit of a run. `ls --json` was enough to write a script, and every team would have had to.

## Where it comes from

| Option | |
|---|---|
| A table of verdicts that each run adds to | One more stored format, with its copies, expiry, privacy and repair; and nothing for the runs that are already saved. Not built |
| The scheduler's history of times | A cache of one run, with no verdicts |
| **The saved runs themselves** | Chosen. It works for every release's runs and for imported ones, and a user sees just what they may read |

Two things keep that quick. A listing can ask for one name, so the stewards do not send a year of all 900 jobs. And a run that is `ok` and has no waivers is counted from its summary, unless one test is asked for.

Such a run cannot say whether it had a test at all. So the end of a streak reads "but not in", and not "last passed in".

## Which runs are one job

The first plan picked the user with most runs and hid the rest. That guesses, and a night that always chooses its tests by a flag would have been hidden. Mixing them is worse: a fix that is tried
with `--failed-in` would end the night's streak. So each user and choice has its own table, as "new" has always gone by both. Only a choice that was made once is left out, since every
`--failed-in` is one.
