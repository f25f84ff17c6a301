# Asking for a whole stretch, and not waiting for one holder

**The problem.** On 16 machines of 8 cores, `bench/scale/full_size.cc` read its 200 GB back in 133 s, where the wire needs 40. Slots waited for data 90% of the time, and a piece of 1.7 MB blocked 7.5 times.
With four nodes losing power, the rate stayed at a quarter for a minute after the last fault.

**The questions for separate machines.** What share of plain TCP does the reading get with exact stretches and a window for each holder? What holds it back then: the number of tasks that wait, a few hot holders, or
the processors? And what do faults cost at full size? One host cannot say: its links cost no processor time, its nodes are equally fast, and 200 GB do not fit.

Every figure is one run, with every byte checked. The machines were virtual, and their hosts withheld up to 40% of some. A build that logged each second's fetches by holder gave the causes.

## What was wrong

| Cause | How we knew |
|---|---|
| A scan's end was guessed. So it began slowly, and fetched about a quarter too much | 36 GB moved where 28 were needed |
| Tasks with over 2 MiB of data could have only one more waiting than there are slots. That is 9 tasks with 8 blocks each: the "70 under way" | By reading `Claims::AreTooManyFetching` |
| One window served all holders, and counted fetches that were waiting for a remake. A holder that had restarted denied its guesses, which were dropped, so the rest of a stretch came block by block | By reading; `fetches_test.cc` has both |
| A remake, being of another fork, reset the measure by which tasks may wait in numbers | During remakes 10 tasks waited on a node, and otherwise 40 |
| All of a node's tasks end up waiting for the slowest holder | 1,700 guesses queued for one holder, which sent 650 a second, while the other links idled |
| A slow node's children filled the scouts' window, and thefts were priced as if a child needed nothing but its home's data | For 25 s, nodes had one task each, and fetches took 15 ms |

## What changed

**A loop's end is read from the registers** (`task/loop_ends`). A counted loop holds its bound, or what is left of it. For each instruction that faults, the node tries 6,358 formulas of two registers and a scale against where the scan really
ended. One that has been right twice is used, and the whole stretch is asked for at the first miss. A loop that breaks off loses that trust after two scans, and the old guesses take over. It is only a hint, so a sandbox can lie about nothing but what is fetched.
Learning costs about 6,000 multiplications for each scan that began with a miss. A node that is alone does none of it.

**Each holder has its own window** (`schedule/sources`), and only what has been asked counts. **One fetch looks for an origin** while the rest of its stretch waits (`schedule/searches`), and denied guesses wait there too.

**Five tasks a slot may wait,** however much data they have, while fewer than 256 blobs are on their way.

**A second making stands in for a slow holder.** A reader reports a holder whose backlog is over half a second, and four times the median. The task's parent has it run again at the reader, if it took less than that and read
under an eighth of what it made. So no remake needs another. At most an eighth of the nodes, and one more, are relieved at a time.

**Children that wait even at home are stolen more freely** (`Placement::WaitsEvenAtHome`).

## What each gained

Eight machines, 40 GB, plain TCP 300 to 478 MB/s. The changes are cumulative.

| | Reading, s | GB moved | By the busiest holder |
|---|---|---|---|
| Before (56e2a1e5) | 23.9 | 36.0 | 6.4 |
| Loops' ends, windows, searches, and three waiting for each slot | 17.8 | 28.3 | 4.5 |
| Ten waiting | 16.0 | 28.5 | 4.2 |
| And windows of 200 blobs for 64 | 15.6 | 29.3 | 4.5 |

The last was not taken: it makes each fetch three times as long, which an urgent job would feel. Behind capped links on one host, with 2 GB, the loops' ends by themselves took the bytes from 1.80 GB to 1.47, and the reading from 9.7 s to 8.7.

Sixteen machines, 200 GB, plain TCP 125 to 399 MB/s and 320 on average. These also have [the index's changes](the-index.md).

| | Reading, s | Whole job, s | Tasks run again |
|---|---|---|---|
| With the first stand-ins (9d369f75) | Over 90, and stopped | | About 17,000 |
| With none | 72.1 | 106, of which 20 for writing to new machines' memory | 0 |
| Stand-ins bounded, and thefts | **46.4** | **61.8** | 1,187 |
| That, with four nodes killed and two paused, 5 s apart and for 10 s each | 63.5 | 80.9 | 11,700 |
| That, with one holder stopped for 30 ms of every 40 during the reading | 50.5 | 68.2 | 1,158 |
| The clean run again, with stand-ins for the lead's data too | 52.6 | 67.3 | 1,511 |
| And with a lead that counts its children less often (81b2dc0c) | 52.8 | 71.4 | 1,286 |
| That, with four nodes killed and one paused | 50.1 | 65.5 | Not counted; 3,648 on nodes that lived |

So the clean job takes 62 to 71 s, against a limit of 41, and the faults cost up to a third. No node was cut off, and the old release was not run on these machines. In the first run with faults the rate never fell below about half.
Its last 10 s went on waiting for the lead's own data, for which nothing could then stand in. The slow holder was slowed only after the writing, so that it had its full share of the data.

`bench/scale/stretches.py` was written after the formulas, and nothing was tuned on it. These are the bytes moved for each that is read, on six nodes behind links; about 0.7 are on other nodes.

| Loop | `std::accumulate` | `memcpy` | Backwards | Records | A histogram | Rows | To a sentinel |
|---|---|---|---|---|---|---|---|
| Before | 1.00 | 0.96 | 1.00 | 1.02 | 1.00 | 0.99 | 0.95 |
| After | 0.70 | 0.72 | 0.74 | 0.72 | 0.73 | 0.74 | 0.73 |

The last has no bound of its own. We think that its span's end was still in a register.

## What stands in the way

A node reads at about 190 MB/s of the wire's 320, because **it is short of tasks**: 2 to 10 wait where 40 may, while the lead has hundreds for it. We think that this is the early pull. As a node starts its last queued task it asks for one more, and only one
pull is under way at a time, so it gets one task for each round trip to a busy lead. 8425d554 asks for all idle slots. It was taken back, since it had not been measured at full size, where more waiting tasks had done harm before.

We first blamed the lead's counting of its scattered children at every event, which was a tenth of its time on one host. That is gone, and made no difference here.

## What failed, and what was not built

- **The first stand-ins fed on themselves.** A backlog was divided by what had been asked, which was one blob when a stretch was being queued, so sound holders looked slow. Remakes then filled memory, and made nodes slow in earnest.
  Eight machines with room to spare had not shown it.
- A holder's delay for each blob is no sign that it is slow, since its window bounds that. It was 90 ms at the slowest holder, and 40 at the rest.
- **Remaking all of a lost node's tasks at once** was not built. Half of their data may have been read already, and with 40 tasks waiting, a remake on demand holds up few.
- **Demands do not pass guesses on a link.** Most of the queue is in the kernel and the network, and a stretch that is exact has no guess that a task is not about to need.
- **Running a task on with false data,** to see what it touches, would need a second sandbox and double its work. The registers say the same for nothing.
- A bound that the compiler keeps on the stack is not seen, nor is one for rows whose width is not a small constant. Such scans are guessed as before.
