# Closures and return values

A closure may be a dead temporary by the time of the join, and yet it can own heap memory, which is merged.
`tests/programs/fork/closure_*.cc` and `tests/semantics/test_closures.py` hold what follows.

The obvious design is for each child to run and destroy its snapshot's copy. Then the parent and every child each free the
same captured vector, which is a conflict. If the child does not destroy it, a child that grows or moves from the vector
still frees a buffer that the parent's unmerged closure points to. Copying in every child is safe, but rules out move-only
captures, and costs 60,000 copies of a large one. So it depends on the type (`include/tine/detail/closure.h`):

| Closure | Where it runs | Its bytes |
|---|---|---|
| Trivially copyable | Where it is, on the parent's stack | Left out of the merge |
| Copyable, and mutable or a `std::function`, in `fork_each` | A copy of the child's own, freed before the child ends | The original's are merged, so a mistaken trait is harmless |
| Any other | On the heap, until the parent destroys it after the last join | Merged, like any object's |

This is sound because nothing with a destructor is left out of a merge. `std::function` is singled out because its const call runs
a mutable target. We do not copy every copyable closure: `vector<unique_ptr>` claims to be copyable, so a lambda that holds one
would stop compiling. For the same reason the one child of a `fork` gets the closure itself.

## What we did first: never merge a closure

The contract first said that a closure is never merged, so that a counter beside a `unique_ptr` could not conflict. But a child's
frees are merged. One child grew a `mutable` cache, the parent destroyed the closure as it had been, and that was a double free.
So the parent had to take *some* of a child's changes: those to members that own something. Each step below fixed the last one's bug.

| Step | What got past it |
|---|---|
| Send the closure with the will if a pointer to the heap changed, or the child freed something | Two children moved one capture out, and it had two owners ([W19](bugs/W19-writes-lost-in-silence.md)). An unrelated free merged a counter ([NOC1](bugs/NOC1-a-free-merged-a-closure.md)) |
| Fail the parent if two children give up one pointer | Two that walked a list failed ([K26](bugs/K26-walked-pointer.md)) |
| Have the compiler say which words a destructor can read | Descriptors and slots own with no pointer ([NNK3](bugs/NNK3-closed-capture-closed-again.md)) |
| Call a member a handle if a move resets it, or a copy counts it | Sizes, logs and statistics look the same ([NNR5](bugs/NNR5-a-count-was-taken-for-a-handle.md), [NNZ3](bugs/NNZ3-a-logged-member-was-merged.md)) |
| Follow each number through the functions of other files, and fail when in doubt | A swap by hand, and a sign that goes through a local ([NOM3](bugs/NOM3-a-swapped-slot-is-closed-twice.md), [NOM1](bugs/NOM1-a-count-by-a-flag-failed-its-parent.md), [NOM11](bugs/NOM11-a-count-through-a-local-fails-its-parent.md)) |

It could not end. `lease.slot = 2` and `model.cycles = 2` are the same store, and a prebuilt destructor does not say which it was.
Our wrong guess was that merging a closure, which we had rejected in one line because "counters would conflict", cost more than not merging it.
The guessing came to 12 files and 1,690 lines, and still had eight open bugs, five of them silent. Its code is in 4659980.

## The trade

| | Never merged | An ordinary object |
|---|---|---|
| Two children change a counter, a cursor or a cache in a shared closure | `ok`, mostly | A conflict, as it would be a race between threads. The report names the closure and three remedies |
| Two children take one capture | The parent failed, mostly | A conflict |
| One child changes a member | The destructor saw it if it was taken for a handle | The destructor sees it |
| A fork | Kept up to three more copies of the closure's bytes, and the program 48 bytes for each member | Nothing more |

Under `only(...)` no write to the closure is kept, so nothing changes there.

The node knows a conflict only as `heap`. So once it has found one, it lets the joining task's runtime run a little further, to say
what lies there (`src/toolchain/guest/conflicts.h`). To tell the node of each closure at each fork would cost every fork a call. The runtime asks whether
any byte of the closure conflicts, since the lowest byte is often in a buffer that the closure owns. The name is the
compiler's own for the type, which for a lambda is its file and line; the symbol table has only `main::$_3`. None of it is in a hash.

## The rest

Keeping the closure until the join also keeps a captured `shared_ptr`'s count level in every child.

A trivially copyable result travels in the child's last message, so it arrives under `only()` too. Any other is built on the
child's heap, and the parent moves from it and deletes it.

A `Task` or `Group` holds only a name. Progress is in the runtime's private memory, so joining stores nothing in the
program's, and a handle that reaches another task can be recognised and refused.
