# Spilling only what does not fit

**The problem.** In the job of 200 GB each of 16 nodes makes about 12.5 GB, and has 16 GiB. Yet 106 GB were spilled. Copies were already meant to go first.

## Three causes

1. **What was read back from the disk counted as fresh.** A node that serves a spilled blob put it at the young end of the queue of what it had made. That pushed out the oldest, which was one that nobody had asked for yet, and
   so was sure to be read back too. So a node that was over by any amount spilled nearly everything. Such a blob is now *passing*, like a copy, and leaves for nothing.
2. **Copies kept an eighth of the budget,** read or not, since some had been fetched ahead. Now those are *awaited*, in a queue of their own, and keep only what they take, up to an eighth and for 10 s. Those that have been read keep a thirty-second.
3. **Windows pinned what their tasks had read once.** A sandbox keeps up to 256 MiB mapped for the next sibling. With eight sandboxes that was 2 GB. Once five tasks a slot could wait for data, a node had 28 to 48, and the spill came back.
   Now a window samples whether blocks come back. If under an eighth do, and the run has spilled on this node, it keeps 32 MiB at most.

A blob that was dropped after it had been read, and is wanted again, is kept like one that was made here. So a table costs one more fetch on a full node, and then stays.
The table of dropped hashes had one mark to a place, and two blocks that shared one wiped each other out at every pass: 37 of 1,000 never stayed. It now has four.

## Measured

`full_size` with 100 GB, on 8 machines of 8 cores with nodes of 16 GiB. One run each. The machines' speeds differ, so some make 16 GB, and have to spill.

| | Spilled, GB | The reading, s |
|---|---|---|
| Before | 66 | 110 |
| 1 and 2, with [the index in bundles](the-index.md) | 12.5 | 66 |
| That, with five waiting tasks a slot and stand-ins for slow holders | 71 | 62 |
| With 3 too. The stand-ins remade 10,800 tasks, which is 72 GB | 67 | 50 |
| With a bound on the stand-ins too, which remade 865 | 5.3 | 53 |

On one host, with four nodes of 768 MiB and 2.4 GB, the third change by itself took the bytes written from 2.6 GB to 1.2, in one run of each at the same moment. The first two were not measured apart.

## Not done

- **Dropping copies that have been read while memory is free,** to reuse their frames. A fresh GB costs up to 3 core-seconds on a new virtual machine, which is 0.4 s of eight cores. Fetching it again costs 3.3 s of the link.
- **Dropping what a stand-in made,** where it is now spilled. The cache cannot tell it from the remake of a lost node's task, which may have been dear, and its node is by then the holder that others are sent to. Each denial would count towards an abort.
- A blob that was made here and has been served is not spilled before one that has not. Nothing says that it will not be wanted again.
- The third change has no test of its own: a count of the bytes spilled by real nodes depends on how they shared the writers.
