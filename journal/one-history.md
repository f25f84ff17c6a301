# One history of the configuration

**The problem** ([NF2](bugs/NF2-two-changes-with-one-generation.md)). etcd can go back to before a change. If the nodes that knew of it were down, a second copy of the
administrator's folder could make another, and the longer history won. Three patches had each saved one kind of change. A `drain` or `remove` could still be undone, and two hosts could get one id.

**Options.** Only the last was built.

| | Against |
|---|---|
| Number generations by era, so that the later history always wins | It undoes every forgotten change, `add` too |
| Stamp each field, and merge field by field | Two hosts with one id cannot be merged. Both have a credential, and both may hold copies |
| Only one folder may make changes | Which folder that is can be forgotten too |
| **No change until the census is complete** | A lost node must be removed by force first |

**The rule.** A node puts its configuration back before it counts as heard. A change is accepted only when all are heard, and its command goes on only once every healthy node in
touch has saved it. So whoever makes a change knows of all before it.

**The exception** is what ends the census: removing the nodes that it waits for. That had been three steps (drain, move the seats, remove), and needed an `add` first if fewer than three
nodes would be left. An `add` is just what cannot be allowed. So a forced removal is now one write, which may leave too few nodes, and seats that belong to removed nodes. Such a seat counts as one that is leaving, and never as a vote.

A forced change must not outrank what a node that is still away knows. A first thought was to order histories by their generation less their removals, but 4659980 removed several nodes in one generation, so an old disk could have won.
Instead a forced change adds 1,000,000,000 to the generation and any other adds 1. Everything that compares generations stays as it was, and the merge goes by the remainder.

**What went:** the folder's mark `unfinished-change`, and `replace`'s own wait for unheard nodes.

**What stayed, against the plan.** The merge of two lists of nodes, and the second copy of the retention. The rule holds while one disk that saved a change survives. If every node is restored from
a backup and an administrator's folder is not, those two are what keep a node from being dropped and a run from expiring early. In that case a `drain` or `resume` can still be undone, and two hosts can still get one id.
