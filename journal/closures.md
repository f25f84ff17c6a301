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
| Any other, in `fork_each`, callable as const | On the heap, until the last join | Left out |
| Mutable, or a `std::function`, in `fork_each` | A copy of the child's own | Freed before the child ends |

`std::function` is singled out because its const call runs a mutable target. A mutable closure that cannot be copied
runs in place, and its children conflict if two change what it owns.

Keeping the closure until the join also keeps a captured `shared_ptr`'s count level in every child.

A trivially copyable result travels in the child's last message, so it arrives under `only()` too. Any other is built on the
child's heap, and the parent moves from it and deletes it.

A `Task` or `Group` holds only a name. Progress is in the runtime's private memory, so joining stores nothing in the
program's, and a handle that reaches another task can be recognised and refused.
