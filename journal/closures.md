# Closures and return values

The contract says that a closure is never merged, and it may be a dead temporary by the time of the join. Yet a closure
can own heap memory, which is merged. The choices below are by argument; `tests/programs/fork/closure_*.cc` hold them.

The obvious design is for each child to run and destroy its snapshot's copy. Then the parent and every child each free the
same captured vector, which is a conflict. If the child does not destroy it, a child that grows or moves from the vector
still frees a buffer that the parent's unmerged closure points to. Copying in every child is safe, but rules out move-only
captures, and costs 60,000 copies of a large one. So it depends on the type (`include/tine/detail/closure.h`):

| Closure | Where it runs | Its bytes |
|---|---|---|
| Trivially copyable | Where it is, on the parent's stack | Left out of the merge |
| Any other, in `fork` | On the heap, until the parent destroys it after the join | Merged, so that the parent destroys what the child left. Nothing else can see them |
| Any other, in `fork_each`, callable as const | On the heap, until the last join | Left out, unless a child changes what it owns: see below |
| Mutable, or a `std::function`, in `fork_each` | A copy of the child's own | Freed before the child ends |

`std::function` is singled out because its const call runs a mutable target. A mutable closure that cannot be copied
runs in place, and its children conflict if two change what it owns.

## A const closure can still change

We took "callable as const" to mean "does not change what it owns". A `mutable` cache does: one child grew it, its free of the old
buffer was passed up, and the parent destroyed the closure as it had been. That was a double free.

| Option | Why not |
|---|---|
| Copy it in every child | No trait finds a `mutable` member, so all would pay. And `vector<unique_ptr>` claims to be copyable, so a lambda that holds one would stop compiling |
| Merge its bytes | A counter or a random engine that every child advances would conflict |
| Never destroy it | A captured `shared_ptr` would keep its object for good |
| **Send its bytes with the will, if they changed along with a free or a pointer to the heap** | Chosen (`src/toolchain/guest/closures.h`). The parent destroys it as that child left it |

If two children change it so, the parent combines their versions word by word, or takes the one that gave up a pointer, and
fails if each gave up a different one as well as changing the same. At first we never destroyed such a closure, which silently
kept a captured `shared_ptr`'s object. If they change the same buffer, they conflict, and the cure is to mark
the lambda `mutable`, which gives each a copy.

## Two children take one capture

Two children that each did `out[i] = std::move(owned)` wrote no byte in common, and the parent got two owners of one object.

| Option | Why not |
|---|---|
| Refuse to compile a mutable closure that cannot be copied | Most are sound, and a `mutable` member gets past it |
| Merge its bytes | Counters would conflict, as above |
| Giving up a pointer writes the byte that it points to, as a free does | A real conflict report, but the end of a vector points at its neighbour |
| **Each child lists the words that stopped pointing to their object. The parent fails at the second for one word** | Chosen. Only a child that changed its closure pays |

We cannot see which pointers own. One that stays within its object is taken for an iterator, and so is one that the children all leave at the same
inherited object. Any other counts, unless the compiler has shown that no destructor reads it, and the closure's move left it as it was ([K26](bugs/K26-walked-pointer.md)).
A closure's memory is zeroed first, or a stale pointer in the unused part of a short string could count. A capture that owns something by a number is seen by its move constructor or assignment, or its `release()` ([W19](bugs/W19-writes-lost-in-silence.md)).

## Handles

A descriptor or a slot of a pool owns something without a pointer. We first listed the ways to give one up, and each list missed some
([NNK3](bugs/NNK3-closed-capture-closed-again.md)). Now the type says what a handle is, and any change counts (`src/toolchain/guest/captured_handles.h`).
The compiler lists the closure's members, and the runtime compares the source of its move before and after.
It also says what each class's copy constructor and destructor do with each number (`src/toolchain/compiler/pass/number_uses.h`). A number *names something* if it picks what is written, as in
`++closings[slot]`, or goes where the compiler cannot follow. One that is only copied, tested, printed or added up does not. Each guess at the cases between was a wrong value for some program, so those fail.

| A member that the destructor may read | One child changes it | Two do |
|---|---|---|
| A handle: the move reset it, or a copy raised its count and the destructor lowers that | The parent takes that child's version of the object that it is in | The parent fails if it names something to the destructor, and its object has no array or buffer. Or if either left it null, or at what a move leaves if that is not zero. Otherwise it is taken for each child's own state, and not merged ([NNR5](bugs/NNR5-a-count-was-taken-for-a-handle.md)) |
| A number beside a pointer to the heap that was also reset, or the tag of a union that holds a handle | The same, unless another child changed that object's pointers | It is not merged |
| In doubt: its object was copied, and it names something to the copy, or the destructor undoes a total that the copy kept by it. Or its object was moved, the move left it, and it names something to both the destructor and the move assignment ([NOF1](bugs/NOF1-a-reported-number-failed-its-parent.md)); but not 0 or -1 beside an array or a buffer | The parent fails, unless it came with a handle or a pointer that the child changed too | It is not merged. Two that drop one count conflict there |
| One of the library's containers or streams | Only its pointers count | |

The rest of the closure is not taken with it, so a counter in another capture is still never merged.

## The rest

Keeping the closure until the join also keeps a captured `shared_ptr`'s count level in every child.

A trivially copyable result travels in the child's last message, so it arrives under `only()` too. Any other is built on the
child's heap, and the parent moves from it and deletes it.

A `Task` or `Group` holds only a name. Progress is in the runtime's private memory, so joining stores nothing in the
program's, and a handle that reaches another task can be recognised and refused.
