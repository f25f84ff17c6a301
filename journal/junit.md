# JUnit under 30 MB

**The problem.** GitLab reads no JUnit file of 30 MB or more. Only each stream was cut, at 9.8 MB, so 60 failures with 0.7 MB of text each gave a report that CI showed as empty. Jenkins's xUnit plugin skipped every list's
report, since `junit-10.xsd` allows no `properties` in a case.

| How to bound it | Verdict |
|---|---|
| A small fixed limit for each text | It cuts a lone failure's log for no reason, and still has no bound |
| Write until the room is gone | The last failures get nothing, and tests that passed can take it all |
| Hold everything, and cut at the end | 30 MB and more of memory, beside `--memory 64M` |
| A share for each run of a night | One bad run among a hundred green ones gets a hundredth |
| **Measure every suite, and then write** | Chosen. A night's records are read twice. It replaces the fixed cut of each stream |

Only the last was built. The room goes in order to the cases that did not pass, those that did, the rests of reasons, the text of those that did not pass, and other text. Within each, short texts stay whole and long ones get one length.

Sizes come from the record, so measuring reads no log. Escapes can make a text five times as long, so a sixteenth of the room is kept back for them, and each text is cut after it is escaped.

A case's seed could have stayed a property of its suite. A reader would take those for the suite's own, so it is in the case's text.
