# Waivers, excuses and a gate on new failures

A trial as a verification lead had one test that really failed, so its night was always red and the exit code was useless. Fourteen benches ended with `$stop`. Nothing here was timed, and the options
that were not chosen were not built.

[findings.md](findings.md) has since replaced the second search, and moved the waivers from each setup to the list.

## Where a waiver is judged

| Option | |
|---|---|
| In the client, from the user's file | The run's status stays `failed`, so `ls`, the page and a colleague's `wait` disagree with the submitter. An export loses it |
| The task passes, with a flag | Every place that knows "failed" must learn the flag: expiry of files, kept checkpoints, coverage, `--failed-in`. Each one that is missed makes a waived test a pass |
| **The task fails, and the root does not count it** | Chosen. The waivers are in the stored list, and one pure function of the list and the reason serves the root and every report |

Waivers are in each section's setup, and not in a table of test numbers, so that `--only` and a rerun of one test need no renumbering.

## A known error must not hide a new one

A reason has only the first error, and UVM goes on after an error. Matching just the reason would keep a test waived for months while a second bug arrived behind the first. So when the reason matches, the logs
are searched again, passing over what the waivers match, and any error that is left becomes the reason. The price is that one bug with three kinds of message needs all three in its expression. That fails loudly, and
the reason shows the line to add. Only tests that match a waiver pay for the second search.

Verilator follows each `$error` with a line for `$stop`. Asking every waiver to name that too would have made `Verilog \$stop` a habit, so it is passed over.

## Excusing `$stop`

Excusing the line alone does nothing for those fourteen benches, since Verilator then aborts. `+verilator+error+limit` is no cure: the simulation goes on past the `$stop`. So an abort, or newer versions' exit with 1, is
excused if the text ends with an excused line and Verilator's `Aborting...`. It is not for a command, whose `make` would have left out its later steps.

That opened a hole, which was found by reading: the check that a seed reached the bench ran only on the way to exit code 0. Twenty seeds that ran alike and ended at `$stop` would have passed. The runtime now
also reports that when it stops with a failure, and the node keeps the report only for a test with an `excuse`.

## `--fail-on new`

It is off by default, since a failure should fail. What cannot be compared counts as new, so a missing baseline fails the gate. It applies only to lists: a root that forks its own tests may have failed for
itself as well, and nothing tells which.

The baseline is resolved to a run at submission and kept, so the page and a later `wait` agree with what CI printed.
