# Undoing a test that keeps nothing

**The problem.** A short test from a simulator of 100 MB, which dirties another 10 MB each time, cost 1.7 times what Unix `fork` does. Its scattered pages were copied by the kernel, copied out, compared, put back and then dropped.
A contiguous stretch was hashed into the cache. Nobody wanted any of that.

## The roofline

A small program, alone on the busy host of [large-state.md](large-state.md). Milliseconds for a test that changes 2,560 scattered pages of 25,600, with no marks:

| | The test | Finding the pages | Undoing | In all |
|---|---|---|---|---|
| Copy-on-write, and one `MADV_DONTNEED` | 5.8 | | 0.8 | 6.6 |
| The same, dropping only the copies | 6.4 | 0.6 | 2.5 | 9.4 |
| Copy everything back | 1.2 | | 7.2 | 8.4 |
| Compare everything | 0.9 | | 10.9 | 11.9 |
| **Keep the copies, and have the kernel note writes** | 2.6 | 1.1 | 2.6 | 6.2 |

Unix `fork` took 13 to 18 there, eight at a time. So half of that is about the floor on this host, where copying 10 MB back is bound by memory.

## What was built

Processor time over `fork`'s, in single runs:

| | Scattered, no marks | Scattered, with marks | A stretch, with marks |
|---|---|---|---|
| Nothing that is dropped is hashed or compared; one `MADV_DONTNEED` | 0.97 | 1.3 to 1.6 | 0.58 to 0.76 |
| And copies are kept, and written ones put back through the tray | 0.73 to 0.76 | 1.2 to 1.45 | The same |
| And by `pread` from the arena, with no slots left among the private pages | 0.73 | 1.15 | |

The small program suggested that the first row would do. In Tine it did not, by our reading because eight sandboxes take and free pages at once.

The monitor makes a `userfaultfd` before it is sealed, and the node takes it. In its asynchronous mode a write to a protected page only lifts the protection, and `PAGEMAP_SCAN` lists such pages.
One rule keeps that safe: a page that is still protected is as in the baseline. Whatever else writes or drops a page can only add to the list. A host without it, as in most containers, has the first row.
Copies are kept from a group's second task on, up to four shares of the window.

`pread` was expected to halve the copying, and gained nothing that we could measure: the call costs what the second copy did. It stays since it is less code. The filter allows it only on the arena, which a sandbox could map anyway.

## Weak

- **Marks that nobody reads double the faults, and must be cleared**, since a later test may fork, or read them through a wild pointer. So tests under `only(results)` gain least.
- A protected page still costs a fault, about 0.6 µs. No call gives the processor's own dirty bits.
