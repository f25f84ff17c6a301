# Keeping the libraries' bookkeeping out of conflicts

Two children that each print a number both change stdio's and iostreams' state, and the contract says that this never
conflicts. We use Debian's libraries as they are. Their static data is the subject of [what is never merged](never-merged.md).
This page is about the state that they put on the heap or inside the program's objects. The cases below
came from reading the libraries' headers and symbols, and nothing here was timed. Most have a program in
`tests/programs/bookkeeping` or `tests/programs/files`.

C++ file streams, `DIR` and `gzFile` have since become ordinary memory: see [the rule for streams](streams.md). What follows about them is how they were handled before.

**The rule.** A child's writes to such state are dropped. So its frees must be too: a free is passed up only if the fork
keeps the object's first byte.

| State | What we do | Why not otherwise |
|---|---|---|
| A `FILE` and its buffers | Walk glibc's list at each fork, and leave them out | Allocating them in private memory would need a wrapper for each way to make one |
| A `filebuf`, its buffer and its `fstream` | Register each as it is constructed, moved or opened (`--wrap`) | Our first plan, to watch open and close, misses a stream that is moved into a vector |
| Bytes not yet flushed | Flush before each fork, join and end | Each child would write its parent's bytes again |
| The emergency exception pool | Lift `heap_bytes` while an exception is allocated | The pool is on the root's heap, so two children that ran out would conflict in it |
| The unwinder's sorted frames | Do not register frames, so that it uses the linker's table | Each task's first throw would sort them all into a block that it then kept |
| The environment, time zone, `strerror`'s text and the like | Wrap the calls, note what they allocate, and leave that out | See below |
| The first list of the environment | Move it from the root's stack to the runtime's data | `setenv` and `unsetenv` change it in place |
| Locales and facets | Note each as it is made. At a fork, leave out its counts and caches, and make it last for ever | Counts that miss a child's references cannot be trusted to free anything |
| Statics that `<regex>` and `atomic::wait` keep in headers | The linker puts those two with the libraries' data | All of `std` would take in a static of the program's own `std::hash` |
| `iword` and callbacks of the standard streams and file streams | Leave out their arrays | The streams themselves are left out |
| Exit handlers | A child runs none, and those that it adds travel in its will | Beyond 32 the list is on the heap |
| `shared_ptr` counts | Tell libc that there are threads | It would count with plain stores; atomics are judged by net change |
| Exceptions in flight | A child starts with none | Rethrowing writes to the parent's exception object |

**`thread_local`.** Our first plan left all of it unmerged, since `errno` is there. But a `thread_local std::string` that a
child grows would then have its buffer freed and its pointer left as it was. So the linker script puts the program's own
between the libraries', and those are merged like globals.

**State that a child replaces.** After `setenv`, `localtime` or `imbue` in the parent, two children that did the same
conflicted, and one alone left its parent a dangling pointer. `children_replace_c_library_state` and
`children_replace_locales` both conflicted on the old build. We weighed:

- *Ignore the library's frees in a child.* Not enough: `setenv` also stores into its parent's array.
- *Leave out whatever the library's variables point to.* They point to the program's memory too: `strtok`, `optarg`.
- *Allocate it in private memory.* Then the `tm_zone` that a child's `localtime_r` hands back would dangle.
- *Allocate as usual, and keep a list* (`library_objects.h`). A child's new objects arrive, and what it inherited is left
  out. It costs `malloc` and `free` one comparison each. We chose this.

**A stream that a child destroys.** Its place may then hold something else, as in a `variant`, and those bytes were silently
dropped with the stream's. What a fork keeps is fixed when it is made, so they now travel in the child's will.

## What is left out, yet can be seen

An attack found that a child's `open`, `swap` or move of an inherited stream was dropped in silence, as were its stores to a
`setvbuf` buffer after `fclose`. And two children that used `setw` on an `ostream` of the program's conflicted, because leaving
that out would have been one more silent drop. We had only two choices for a byte: merge it, or drop it. None of this was timed.

| Option | Against |
|---|---|
| Wrap `swap`, the moves and the rest | They are inline, or will be. A list of calls is how we got here |
| Fail any child that changes a byte that was left out | Every read and write changes some. And children that each open one global `ofstream` are a fair program |
| Merge a changed stream's bytes | They point to a buffer, a `FILE` and a descriptor that are not merged |
| **Note the state at the fork, compare it as the child ends, and send what differs in the will** | Chosen. It does not matter which call made the change. Each child reads each such stream once |

- *File streams* (`streams.h`): which file, and the error state. The parent's stream is put on a descriptor whose use fails the task.
- *Other streams* (`stream_formats.h`): width, precision, flags, fill and state. The last join wins.
- *Streams and locales that the child made* are listed in the will too. Before, the parent did not know of them, and its next
  children conflicted in a locale's count.

The rest was pointers from private state to the program's memory. A lent buffer's contents are indeterminate, so a fork simply
moves the stream to its own (`stream_buffers.h`). For `cout.rdbuf`, `tie`, `putenv` and `initstate` the parent checks at each join that the child
neither freed the object nor changed its vtable (`borrowed_objects.h`). Searching all private data for such pointers would
be more general, but it is full of stale ones, such as `strtok`'s.

A child's `fclose` or `freopen` of an inherited `FILE` stays its own. Passing it up would make two children that each send `stdout` to a log
conflict, or take their parent's away; the contract gives each task its own open files.

**`DIR` and `regex_t`.** Two children that read one `DIR`, or matched with one `regex_t`, conflicted. A `DIR` is one allocation and is a
position, so it is left out like a `FILE`; the entry that `readdir` points to is thus the child's own. We first meant to do the same for what `regcomp` and `regexec` allocate. But a
parent does not learn of a child's library objects, so an automaton that a child compiled and its parent grew would be half merged. Instead `regcomp` keeps
the pattern, and a child compiles its own copy at its first match, and frees it as it ends (`regexes.h`).

A `gzFile` that is being read is left out in the same way. The `DIR` of a `directory_iterator` is not, since the iterator's entry is merged. See
[W17](bugs/W17-reader-torn-by-a-join.md) for other readers.

A free `shared_mutex` is put back as it was made, so that it has no net change.

## Still weak

- The wrapped calls are a list, made from the members of libc that free something. Those that need a network or files
  of the host's are not on it.
- An object of the program's own that a library changes for good is judged by net change, as the contract says: an
  `iconv_t`, say, or a pattern of GNU's `re_compile_pattern`. So are the counters of `--coverage`.
- A child's changes to the format of a file stream or a standard stream are its own.
- The borrowed pointers are a list too.
- Only a marked store shows that a stream's memory has been reused with no destructor ([W4](bugs/W4-stores-lost-where-a-stream-was.md)).
- A facet that exists at a fork is never destroyed.
- A file that a child opened cannot be used by its parent: descriptors are private. Trying to fails the task.

**A logger behind `cout`.** Text in a `streambuf` of the program's was lost if the child failed or used `only`, and what the parent had
left there was printed again by each child. Such a buffer is now flushed with the others. Calling its `sync` every time would be simpler, but
a `sync` usually stores, so siblings that print nothing would conflict. At first it was called only if the put area had grown, which missed
a buffer that keeps text in a string of its own. None of these options was timed:

| Option | Against |
|---|---|
| Always call `sync` | That conflict, and a logger that prints a prefix would print one for every task |
| Compare the buffer's bytes with what they were | Its size is unknown, and the text may be behind a pointer |
| Wrap the stream's `sentry` | The library calls it within one object file, where `--wrap` does not reach. And `sputn` needs none |
| Put a buffer of ours in front, or change its vtable | `rdbuf()` and `dynamic_cast` would show it |
| **The compiler's pass makes each override of `overflow` and `xsputn` report, and each `sync` clear that** | Chosen (`own_buffers.h`). Text reaches a buffer only through those or its put area. It costs a call for each |

They report as they return, since an `overflow` may call `sync` and then keep its character. One that ends by calling `sync` thus gets one more, with
nothing to say; a stream may flush at any time. Text that `sync` itself holds back, such as half a line, stays the program's memory: we cannot tell it from
text that the program means to capture.
