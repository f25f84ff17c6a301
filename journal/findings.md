# A test ends with a list of findings

A verdict was one sentence. Waivers, the gate, groups, history and `why` each took it apart again, and saw only its first error. Each fix added a case: a second search for waivers, a count for excuses, a cut for
timeouts. Independent trials then found fourteen more ways past them (W3104 to W3106). Now `src/execute/judge` makes a list of typed findings, and the sentence is rendered from that.

## Options

Only the chosen ones were built. The others were dropped on the arguments given here.

| Question | Chosen | Not chosen |
|---|---|---|
| Where are the findings made? | In the test's own attempt, and kept in `TestEnd`, outside the hashes | In the client, from the saved logs: files expire, and the root's exit code needs them |
| How many are kept? | Each line is tried against the waivers, but one of each signature is kept, up to 32 or 6 KiB. A digest stands for the rest | All: a lead holds every test's, and one test can print millions. The first N lines: a late error would be hidden |
| Is an exit a finding? | Yes, unless an error is the last thing said and the status is 1 | Always: every waiver of a Verilator or cocotb error would need `exit with status`, which would then hide all exits. Never: that was X13 |
| Is an unmet `pass` after a waived error one? | Yes, if the test ran to its end | No: a second bug that ends the bench early would be waived |
| What is the cause of a bare exit? | Its last words, without wrappers' closing lines, and each line that speaks of trouble. If none names a cause, a digest of all its kinds of line | Always the digest: any new line of logging, or another random instruction in a trace, would make an old failure new |
| What is a gate's default baseline? | It is fixed at submission: the last run if a gate let that through, or else that run's own baseline | Demanding `--baseline`: it breaks a documented use. Passing over every gated run: an error that a merged change had mended could come back as old |
| What is a job with a default name? | Its name and its paths within its checkout | The absolute paths, as for `--out`: each night's own folder would be a new job |

## What is left

- A program of earlier rules keeps the earlier judge, `earlier_rules.cc`, since its reason is in its run's hashes.
- A runtime or a kernel still tells its node in words how a part ended. `Ending::Of` is the one place that reads them.
- The order of lines in different files is not known. Each finding has its file and the offset of its line's end, which is a point that [a replay can stop at](the-moment-of-an-error.md).
- W3570, and a part of W3106.
