# Streams: one rule in place of guesses

**The problem.** A file's position is each task's own, and a reader that reads ahead in it is memory, which is merged. After a join
the two can disagree, and the parent skips or repeats data. Five bugs stayed open after several fixes each:
[W17](bugs/W17-reader-torn-by-a-join.md), [NM1](bugs/NM1-unmarked-stores-where-a-stream-was.md), [NNR3](bugs/NNR3-stream-from-fopencookie-is-torn.md),
[NNR8](bugs/NNR8-peek-misses-what-a-will-brings.md) and [NOM10](bugs/NOM10-a-kept-member-of-a-cookie.md). Each fix guessed which bytes were a
reader's, and for each guess there are two programs that make the same calls and stores and need different answers.

**The rule.** The standard streams, `FILE`s and descriptors are each task's own. Every other stream or reader is ordinary memory. After
joining a child that kept everything and moved an inherited file, the parent has no position there until it seeks. A merged buffer can
meet a private position only at its next refill, and that fails. Nothing here was timed.

| Option | Against |
|---|---|
| Go on recognising readers: `filebuf`, `gzFile`, `DIR`, buffers of 512 bytes, cookies | About 1,000 lines, and still silent for a flex scanner or a decompressor |
| Make positions ordinary memory too | Siblings could not each seek one `FILE`, and stdin and `/tmp` would still tear |
| Give the parent the child's position | Two children have two, and the parent's own `FILE` has read ahead elsewhere |
| **The parent has no position** | Chosen. A parent that read on after such a child now needs a seek, and two children that use one C++ stream conflict |

## What counts as a move

A read, a seek to another place, or a write under `/tmp`. A `FILE` can move within its buffer with no system call, so a fork notes each
read pointer and the child compares them. Reading from a number that the child has put on another file moves the parent's file.

A first trial took any `fclose` of a `FILE` with unread bytes for a move, which failed a valid program. Comparing at the `close` system call was
also wrong: by then glibc has left the buffer of `ungetc`, and that looks like a move. So `fclose` and `freopen` are wrapped.

## Part of a reader under `only(...)`

`only(...)` moves nothing, since siblings that each read one inherited file and keep their results must work. But `only(cookie->place)` would
then be a silent skip, where it had been an error.

| Option | Against |
|---|---|
| Any kept write, with a move, loses the position | Fails `only(results)`, the main use |
| Refuse a place that overlaps the cookie | Its size is unknown, and the position may be in a global |
| **Compare the kept bytes before and after each call of the stream's functions** | Chosen. A kept statistic counts as part of the reader. Only 64 KiB of each place is compared, from the cookie if that is in it |

A reader of the program's own over a descriptor has no such calls. [A18](bugs/A18-a-reader-that-only-keeps-in-part.md) has what can be seen of one.

## A log that was opened at boot

A design opens its log in an `initial` block, so before the fork. The first test that wrote a line made the file again, which was a conflict.
Now a `write` at the end of an inherited output goes to a tail, which the join adds to the parent's file, whatever the child keeps.

- Sending it as text would have been less code, but text is limited to 1 GiB and is listed piece by piece in every ancestor.
- Copying the file in each child costs its size for each. A tail costs only what was written. A copy is made, once, only by a task that has a tail and
  forks, or that ends with a tail on a file which one of its children made.
- `pwrite` never appends: two children that write one offset must conflict.
- The parent's descriptors that were at the end follow it, or its next line would cover the child's.
- If the parent has renamed or removed the file since the fork, the join conflicts. The node knows files only by name.

A writer with a buffer of its own, such as a `gzFile` or a waveform, appends under `only(...)` what it would after `fork(2)`: its parent's unflushed bytes too.

## What went

`stream_formats`, `stream_parts`, `zlib_readers`, the tests for refills, and the list of stores that a parent's runtime made after a step, which `peek`,
`blame` and gdb had to imitate. For a program of rules 10 they now show a stream's format as it is in memory at that step: before those stores.
