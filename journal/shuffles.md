# Shuffles and tables: columns, and forks that stay at home

**The problem.** On separate machines, a shuffle or a skewed table took up to six times as long as on one of them. `make bench-shuffles` has four of each, of which half are not tuned on.

**The question for separate machines:** are these, `coherence_check` and `fault_grade` now no slower on 16 machines than on one? One host cannot tell, since it has neither the cores nor the round trips.
**The answer is no, for most of them.** Tables and loops came nearer than shuffles, and none is within twice its limit.

## Figures

Seconds, on virtual machines of 8 cores, with every answer checked. **Each figure is one run.** Hosts withheld up to half of some machines' time, and one machine can be 1.7 times as fast as another.
"Before" is 9e10dda3, on 8 machines; the same kinds took 122 and 38 s on 16, and the last two did not end in 90 s. "After" is on 16, from three builds of this work, in order, and includes the changes to [fetching](whole-stretches.md) and the index.
Those builds had stand-ins (see below), which ran in `buckets`, `lookups` and `slots`, and perhaps a little in `sorted`. Of these only `buckets` was also run without them, and took 33.1 s.

| | Limit | One machine | Before | After | GB moved, before and after |
|---|---|---|---|---|---|
| `buckets` | 0.4 | 18.1, 13.8 | 58.9 | 79.4, 39.6 | 26; 37 |
| `sorted` | 0.4 | 12.2, 8.4 | 14.6 | 9.6, 20.9 | 13; 11 |
| `chase` | 2.0 | 14.7, 12.9 | 17.5 | 10.7, 18.9 | 9.5; 0.3 |
| `lookups` | 3.1 | 42.9, 44.6 | 17.5 | 12.5, 14.8 | 7.1; 10 |
| `slots`, untuned | 0.3 | 5.0, 7.5 | 10.1 | 14.3, 10.7 | 10; 13 |
| `regroup`, untuned | 0.4 | 8.6, 10.9 | 37.8 | 30.8, 34.3 | 11; 25 |
| `walks`, untuned | 2.1 | 33.1, 34.2 | 11.3 | 9.1, 12.6 | 3.6; 7.7 |
| `probes`, untuned | 1.7 | 3.0, 2.8 | 10.6 | 5.7, 5.1 | 6.6; 0.1 |
| `coherence_check` | | 33.2, 19.9 | 31.5 | Over 80, 37.4 | 0; 0.1 |
| `fault_grade` | | 56.8, 44.9 | Not run whole | Over 80, and stopped at 100 as it ended | 1.8 |

The first 79 s of `buckets` include a change of lead, whose links were judged slow. In the 20.9 s of `sorted`, the makers' fork took 10.8 s and not 1, for one machine's sake.

## What changed

| Change | Why | By itself |
|---|---|---|
| **`GatherScan`** replaces `IslandScan`. It divides memory into each maker's *pieces*, learns which *columns* of them a task misses, and asks for those in up to 768 MB of the pieces ahead. It follows four walks, up or down, and islands in no order | Each piece cost several round trips in a row, and all of a node's readers waited for the same one. A second miss fetched a whole piece | On 8 machines `sorted` moved 6.0 and 6.7 GB for 13.2, and took 10.2 and 14.1 s for 14.6. In its unit test, 500 searches miss under 40 times, and not 4,000 |
| **A table that would come too late is not sent.** The owner's first children show how much each reads. If sending that would outlast the fork and its earlier rounds, the loans are recalled, and the borrowers drop their guesses | Borrowers fetched the table at the owner's expense, and finished nothing | `chase` moves 0.2 to 0.6 GB for 9.5, and `probes` 0.1 for 6.6 |
| A loop's past counts towards inviting nodes that must fetch a table | Otherwise no round that is shorter than the fetch is ever spread | Simulated: 60 rounds take under 0.7 of one node's time, and took all of it |
| A parent's node answers a guess with the holder's name, even if it has a copy | Readers never learnt of the holders | No gain that can be shown: the lead sent 7.8 GB of `buckets`, for 7.0 |
| Few tasks wait beside readers that take many faults | 25 sandboxes on a node each mapped the same blocks | Not measured apart |
| The owner takes back a child that misses one block after another | It did so only while its link was a quarter busy. One such child held up a round of `coherence_check` for 30 s | With the next two: 37 s for over 80 |
| Each loss in a row keeps a loop at home four times as long. The root's narrow rounds are judged too, and a forecast no longer overrides any of this | A round of five children stayed with their first homes for ever. A job that had run before was lent by length, wherever it lost | Simulated only |
| A lead that has kept eight rounds to itself retires old blocks at once, as a lone node does | `fault_grade` filled 16 GB in 230 rounds, and each then took 0.3 to 0.45 s | Its rounds stayed at 0.16 s to the end |

## A design that lost: stand-ins

While readers waited behind a long queue of guesses, idle slots ran makers again from its far end, if those read little and together fitted in memory. A maker of `buckets` runs in 12 ms, on any of 8 cores,
and its blocks take 4 ms of the one wire. On 16 machines that moved 37 GB for 57, but took **39.6 s for 33.1**, in one run each. We infer that the readers' faults and fresh memory were the limit, and not the wire.
The code and its tests are in df5f3ce1.

## Wrong guesses

- **"Neighbouring readers on one node need only its slice."** Only if makers sort their output. Vectors that grow lie anywhere in their maker's heap, so 64 readers touch every block, and about half of the pages.
  Parts of blocks were therefore not built: they would gain a factor of two there, and a peer's bytes could no longer be checked by their hash.
- **"Keep makers at home when their output is large."** By argument: a first fork cannot know how it will be read, and a storm that is read in place would lose ten times over.

## What stands in the way

- **Every node still gets all of a scattered shuffle.** `buckets` is 3.7 GB, with what its vectors left behind: 12 s of wire, and as much fresh memory again for merged blocks, where one machine needs 14 to 18 s in all.
  Its limit counts only the 0.12 GB that a node reads. Nothing that moves whole blocks can come near that.
- **All readers go through the makers in one order,** so they draw on two or three holders at a time, through a tree that is as slow as its slowest node. The lead sent three to five times the mean. Why was not found out.
- A fault costs far more on these machines while a node is fetching: a cold reader of `buckets` held its slot for 4 to 10 s, and a warm one for 0.2.
- **A lead that keeps a job to itself is slower than a lone node.** On one machine, a round of `fault_grade` took 0.16 s as the lead of 16, and 0.08 s alone. Its cores were a third idle, and the cause was not found.
