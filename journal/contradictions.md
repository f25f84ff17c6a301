# Where the manual contradicted itself

A reader listed 26 places where two pages of release 0.5.0 disagreed. Where a promise was the stronger, it stays, and what breaks it is an open bug. These are the ones that took longest to settle.

| One said | Another said | Now |
|---|---|---|
| A test is refused if its boot would have gone otherwise | Two kinds of bench are missed | Both are refused ([A16](bugs/A16-seed-drawn-before-the-branch.md)). A third is open: [W192](bugs/W192-seeding-after-a-branch.md) |
| A wild access never aborts the job | A store to the monitor may | The rule stays, and is broken by [W18](bugs/W18-wild-loads.md) |
| A child that is never joined has no effect | It can have its job aborted | The rule stays, and is broken by [K51](bugs/K51-hog-that-is-never-joined.md) |
| A tool reaches none of the node's files | It reads `bin` and `lib`, and can `stat` any path | The rule stays, and is broken by [A34](bugs/A34-a-tool-sees-some-of-the-nodes-files.md) |
| Every release can debug every earlier run | The commands on signals refuse programs from before 0.4.0 | The rule stays, and is broken by [A52](bugs/A52-old-runs-have-no-signals.md) |
| P81 is weakened by limits.md | That page has no such limit | P81 has no weakening |
| Slots are taken within a second, until shares are even | Shares take 3 s, and only the simulator shows that | The manual gives both figures. That is weaker than one reading of the old sentence |
| A lone run starts at once whatever is queued | limits.md bounded the runs that a node leads | The sentence names that limit. That is weaker than it was alone |
| The probes are bounded | Two bounds are shown only by unit tests, and one by none | Unchanged: see [the night at scale](night-at-scale.md#bounding-the-probes) |
