# Taking a checkpoint

Real tests run for hours, and a lost node threw all of that away: a job of long tasks took up to 4.8 times its bound with a node killed every 20 s.
At 1% of the processor time, the interval is a hundred times a checkpoint's cost, so that cost decides what a fault loses. This is about taking one and
going on from it. [resuming.md](resuming.md) is about when, and where it is kept. All times are processor time on a busy host, from `make bench-checkpoint-cost`.

## Where a task stops

| Where | |
|---|---|
| At a tick | Needs the compiler's help, so older programs would have none |
| Only at a timer's signal | The trial did. The signal is lost while the task is in a call, and nothing can be taken just before a fork |
| **At any signal, fault or call** | Chosen. For a call the gate faults instead of returning, which shows its registers, and the saved task makes the call again. There is no timer: the node's thread already wakes every 10 ms |

The trial copied 832 bytes of the signal's frame. Those also say which components that processor and kernel save, so only the registers are kept now, and are
laid into the new host's own frame. That was reasoned, not tested: all our hosts are alike. An ordinary fault copies no vector registers.

## Memory

The least that can be done is to read a block and its marks, and hash the block: 35 ms for 100 MiB.

| Design | Result |
|---|---|
| Evict the window, and save the edits | [The trial](checkpoints-by-eviction.patch). The task then faults every block in again, and each mask must be compressed |
| Copy-on-write, and copy while the task runs | Not built. It shortens a pause of 50 ms, and adds a fault for each block to the processor time, which is what counts |
| Protect every block after each checkpoint | Not built. Busy blocks would fault in every interval |
| Skip marks that were once all set | Not built. It would halve the reading, but a wild store can clear a mark, and an answer would then depend on checkpoints |
| **Copy the written lines, and protect only the blocks that were found unchanged** | Chosen |

| State | First | Second | Later | Bytes added later |
|---|---|---|---|---|
| Next to nothing | 0.4 ms | 0.1 | 0.1 | |
| 10 MiB, all changing | 4.9 | 5.4 | 5.4 | 10.6 MB |
| 100 MiB, all changing | 52 | 51 | 50 | 106 MB |
| 100 MiB, every third word | 55 | 64 | 55 to 86 | 119 MB |
| 100 MiB, a word in each page | 37 | 28 | 35 | 2.5 MB |
| 500 MiB, of which 10 change | 258 | 250 | 13 | 10.7 MB |
| A log of 2 GiB, growing by 1 MiB | 32 | 9 | 7 | 2.7 MB |

So dense state costs 1.45 times the least. Protecting idle blocks gains the step from 250 ms to 13 by itself. After this table, the search for wild stores was
folded into the copy; it had been a second pass of about 3 ms in 100 MiB.

Two costs still follow the whole and not the change. The tables are walked each time, at about 3 ms for each GiB of a log. And a block that has any change
is read whole, as the row with a word in each page shows.

A wrong guess: the first benchmark gave 4 ms for 100 MiB. A program's first few passes over its memory are streamed through the window, so those blocks had been
hashed already, and a checkpoint only names them.

## The node's state

| Design | |
|---|---|
| A struct that is filled from the live objects | A new member is forgotten in silence, and shows as a wrong answer after a fault |
| One struct in each class, both live and saved | A member beside the struct is forgotten all the same |
| **Each class lists all its members in one of two lists** | Chosen. A structured binding of `*this` makes the compiler count them. One walker encodes the first list, and finds the task's own blobs by their `Ref`s |

## Only before the first fork

A task with no open fork has little more state of its own. But its memory then refers to its children's blobs, which are found, and made again, through the scheduler's
records of its forks; and a root's lead needs every event since the start. Running the parent again rebuilds all that, and recalls the children. So a parent
takes its last checkpoint just before its first fork, and repeats its own work after that. A test that forks early and then computes for hours loses those hours.

## Tests

`tine-hopping` is `tine` with another keeper linked in. Tasks take checkpoints at random stops, and after three in ten the attempt ends, and the next starts in a new
process from a file. All 720 contract cases kept their answers over 78,000 checkpoints and 23,500 moves, and twelve batches of random programs over 11,000 and 4,000.

The first version never opened a protected block again. The random programs passed all the same, since a failed attempt is run again; a program that woke idle memory
ran out of attempts. The unit tests and the fuzzer allow no second attempt.

| Planted bug | Unit tests | Fuzzer, 1,000 inputs | Hopping programs |
|---|---|---|---|
| A blob's hash is not checked | Caught | | |
| Frees are left out | Caught | Caught | Caught |
| Marks are left out | Caught | Caught | Caught |
| Protections are left out | Caught | Caught | |
| Half of each AVX register is left out | | | Caught |
| A block counts as protected after it has left the window and come back | | | Caught |
| The node's own write to a protected block is missed | Caught | Caught | |
| The input log is not committed first | Caught | | Caught |

Without them, the fuzzer found nothing in 7,900 inputs under AddressSanitizer.
