# Reading, debugging and cancelling a running test

## The problem

A trial of 0.6.0 as a replacement for dvsim found its user blind while a night ran. A running test's log could not be read, and a hung test's text was lost when the job ran out of time.
One long test locked all the failed ones against `wave` and gdb. No single test could be cancelled, and a bench that hung on every seed ran them all.

A test's text left its node only with its result, and a result must be a pure function. A look or a cancel comes from outside, at any moment.

## Reading

| Option | Why, or why not |
|---|---|
| Workers send all text to the lead as it comes | A million logs would pass through one node, though nobody reads them |
| Workers write it to their disks, and a reader finds it there | Every test pays, and the outbox holds the last lines for as long as a test hangs |
| Replay the test on the reader's host | It takes as long as the test has run |
| **The reader asks the lead, which asks the node that has the loan** | Built. The reader has an offset for each log, and the lead [saves what it shows](#what-was-shown) |

The attempt's own thread answers, at the test's next stop, as it does for a checkpoint. It reads the outbox without emptying it, since that would make the task's memory depend on timing.
A test that nobody looks at pays one load of a flag at each stop.

Shown text must be the start of the final log, whichever attempt gives that. Two things could make attempts differ:

- **Logged values.** The attempt commits its log before it answers with any new byte.
- **The timeout.** A later attempt on a slower node could be stopped before the place that was shown. A bench logs how far it has come, as it does for a checkpoint. A command now logs its count of calls likewise.
  Its kernel cannot be told to go on to a count, so an attempt that is stopped too soon logs a stop at that count, and the next attempt makes it.

## Cancelling one test

| Option | Why, or why not |
|---|---|
| Stop it as a `timeout` does, at a logged slice | Only a test with a `timeout` counts slices, and a waiting test has none to count. Every test would have to log its end, which once took 10,000 empty children [from 1.2 s to 38 s](timeouts.md) |
| Drop the test, and abort the run when the others have ended | The run would have no answer, no hashes and no summed coverage |
| Add the cancel to the job | Every node holds the job for the whole run, and `rerun` and `why` copy it |
| The root logs it, and skips the join | The scheduler would still show the test's own result, if that came meanwhile |
| **The test gets a second try, whose result is made from one logged entry** | Built |

The scheduler already had tries: a child that asks for heap is run again with one more grant, and a result with fewer grants is ignored. No test can ask for heap, so one grant marks it as cancelled.
Lending, remaking, packs and a new lead's recall needed no change, and nor did the root.

The lead decides under the scheduler's lock, so the test has either ended or will never show its own verdict. It then appends the entry, in a chain apart from the test's, which its attempt may still be extending.
The second try can read that only once it is on three disks. If the lead is lost sooner, nobody has been told of a cancel, and the client asks the next lead.

## Stopping after failures

That is an abort with a reason. An aborted run already keeps what had ended, replays its steps, and names the rest as unfinished. A new lead counts again from the saved verdicts.
To cancel each of the remaining tests instead would give an answer, at one logged entry for each of perhaps 100,000 tests.

## What a stopped test leaves

Before an abort or a cancel, the lead takes a parting look. A command's files are in its kernel until it ends, so for that look it is ended as by a timeout. Its text is sent first, in case the files take too long.

## What was shown

The parting look is of the present attempt, which may be behind, or may not exist ([L970](bugs/L970-a-stopped-test-can-keep-less-than-was-shown.md)). These options were weighed by reading.

| Option | Why, or why not |
|---|---|
| Keep what was shown in the lead's memory | It would not outlast the lead |
| Let the test catch up before it is stopped | A cancel could take as long as the test had run |
| Append it to a chain of the input log | That only grows, and without a cluster it does not outlast the process |
| **Save it with the run's progress, before it is shown** | Built. It is [the rule for a root's text](shown.md) |

`ShownText` has the pieces of each log that a reader or a page was given, and forgets a test once its result is saved. Only the last MiB of a log is in memory; the rest is sealed on the disk, and never written again.
So a new line changes one chunk and an index. A cancel or an abort merges the pieces with the parting look. From then on no more is shown.
The files of a test that has ended are shown only once its result is saved.

A reader that is far behind would wait for a save at each piece. So the lead takes up to 16 MiB ahead of it, and saves that at once.
At first it kept only 8 MiB of a test, and dropped the middle. [endings.md](endings.md) says why that went.

Without a cluster the pieces are in a folder of their own, since a home's vault frees nothing while a run goes on.

## Debugging

The client asks the lead for the test's chains of the input log, and opens the run as if it had been aborted just then. The debugging of an aborted run's unjoined tests does the rest.

This removed `ReadTextOfEndedTest`: one reader now serves a test that is waiting, running or ended.

## Numbers

A bench printed the time about once a second, and a script compared that with when `tine logs --follow` gave the line. The host's load was about 80 on 32 cores, and there was one run of each.

| | Lines | Median delay | Longest |
|---|---|---|---|
| No cluster | 8 | 0.29 s | 0.35 s |
| Three nodes on one host | 5 | 0.22 s | 0.31 s |

With each piece saved before it is shown, and a load of about 90, there was again one run of each.

| | Lines | Median delay | Longest |
|---|---|---|---|
| No cluster | 28 | 0.20 s | 0.34 s |
| Three nodes on one host | 29 | 0.21 s | 0.38 s |

Those runs were young. After 200 s a cluster's saves are a second apart, which was not measured.

Most of the delay is the reader's pause of 250 ms. A cancel of one test on those nodes took 2.7 s, until its verdict was saved and shown.

## What went wrong

The first build read the node's copy of the text and the outbox, and passed every test of a talkative bench. But a test that has written fewer than six times has no outbox yet, and its runtime holds up to 4 KiB
that the C library has flushed. That is just the bench that prints one line and hangs. The node now reads that buffer too, which it finds by its symbol.
