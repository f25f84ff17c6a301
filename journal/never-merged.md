# What is never merged

Outside tests found eight programs that ended `ok` with a wrong value, or failed for no fault of their own. Four had one
cause: we left memory out of merging by a guess. The guesses were "a path with `/crt` in it is the C runtime's", "all of a
library's data is bookkeeping", and "a stream begins where its whole object does".

The two mistakes are not alike. Merging what should be private gives a conflict, which names the variable. Leaving out
what should be merged gives a wrong answer in silence. So the default is now to merge.

## The libraries' variables

We listed every writable symbol of libc, libm, libmvec, libstdc++, libgcc, libgcc_eh and libatomic: 1,056, in 278 members.
`src/toolchain/compiler/library_state.txt` judges each: 599 merged, 423 private and 34 thread-local. The build makes the linker
script from it, and a test fails when an archive has a symbol that the list lacks. The judging was by member and by what each
function is documented to do. We did not read all of glibc.

The question for each was whether merged memory can depend on its value. That found more than had been reported:

| State | What went wrong |
|---|---|
| `__pool_alloc`, `__mt_alloc`, `bitmap_allocator` | One node was handed out twice |
| `xalloc`, facet ids, `pthread_key_create` | One number was handed out twice |
| `hsearch`'s table, `pthread_setspecific`, memory from `sbrk`, the new handler, the default memory resource | The program's own data was dropped |
| The classic locale | If a child was the first to need it, the stream that it returned pointed to one that its parent had never made |
| Exit handlers | A static that a child made was marked as made, and never destroyed |

| Option for knowing a library | Against |
|---|---|
| A pattern on its name, as before | `libm-core.a` and `crtsim/main.o` are the program's |
| Ship copies with renamed sections | We would be distributing glibc, and its security fixes |
| **Its full path under `/usr/lib`** | Chosen. lld matches paths as they were spelt, so `tine-ld` resolves them first. The script asserts that it found the two main libraries |

The price was that two children which both call `xalloc` conflicted, until each asked its parent for its index
([K68](bugs/K68-xalloc-conflicts.md)). The environment, the global locale and `rand` stay
private, since the contract lets every child set them.

## Streams

A file stream's private parts were one range, from the top of the object to the end of its `basic_ios`. They are now three:
the `filebuf`, the `basic_ios` that the vtable names, and the `basic_istream` that `dynamic_cast` finds. What cannot be proved
is merged.

## Found by attacking the fixes

- A zero-filled section that the script does not name, such as `.sram`, was placed by lld among the private data. The private
  range now ends inside its last section.
- A log that a child opened on first use arrived with the join, and the parent's lines vanished with `EBADF`, or stayed in a buffer
  that nobody flushed. Now that fails the task.
- One child grew a vector while its siblings stored to its elements. Their stores went to the freed buffer and nothing
  conflicted. A buffer that moves is now written whole ([W19](bugs/W19-writes-lost-in-silence.md)).

## A place that is freed

A reducer or `only(...)` names addresses. A child that grew the vector counted into a new buffer, and the others into a freed one.
We first let a child under `only()` delete a model that has its counters inside it, since that free is dropped. The test
for that failed: the compiler may remove a store to memory that is about to be freed. So any free of a named place
fails the task.

## Sized delete

Our sized `operator delete` frees a large object without reading its header, and so skipped the program's own unsized one. Removing
the short cut would make freeing a child's vector fetch a block. It is now a wrapper, taken only when the linker
chose the library's two operators and our `free`.

## Net change through joins

An edit did not say which of its bytes were stored and which had only changed, so a grandchild's `shared_ptr` count became
a store in the child. A result now lists the second kind beside its edits. A field in `Edit` would have gone into every
recipe. The root's children send none, so a flat job pays nothing. Within one task, a byte that was merged since a fork still conflicts
with that fork's child, as rule 4 says.

The random scripts of `tests/model` had this shape so seldom that the old rule changed the answer of 6 in 12,078. The generator now
has it as a motif: 723 in 14,860. One of the new scripts then disagreed with the model about `other`. A parent had merged a byte,
changed it by arithmetic, forked, and changed it back. Tine names the parent, as it did before, since the byte differs from the
fork's and the parent touched it last. Rule 4 bears that out, so we corrected the model. That altered one prediction in 1,000 batches.
