# W3560: a model sleeps through a bench's write past a kept pointer to an array or a port

**Status:** open

**Known issue:** If a bench's C++ keeps a pointer to a model's array or port and writes past its end, sleeping logic may miss that write; check such a bench with `-fno-tine-skip`.

**Breaks:** P160.

**Found by:** a developer, while looking for the siblings of [W3101](W3101-a-select-that-hangs-over.md).

**Showed:** `Poke(&root->words[0], n, 2)`, where `n` leads from the array to another register, changes that register. Its readers sleep on, where the ordinary build's follow it. The write is undefined in C++.

**Cause:** Once the address has gone to another function or into an object, the pass cannot follow it. It exposes the array or the port, and nothing beside it.

**Tried:** For a scalar of `rootp`, such an address exposes the whole module, and that is W3101's fix. The same rule would be sound here. But benches hand out the addresses of memories and ports as a matter of course,
to loaders and to bus models, so it would take skipping from most of those written in C++. Comparing the bytes just after the array would catch an overflow, and not a jump. Neither was built.

**Test:** `test_a_bench_may_write_one_signal_through_anothers_address` in `tests/skipping/test_strays.py`, in its last two cases.
