# What reaches a test: variables, plusargs and seeds

Trials as a new user showed three false passes of one kind: the list or the shell said one thing, and the bench never heard it ([W320](bugs/W320-variable-dropped-in-silence.md),
[W321](bugs/W321-own-plusarg-loses.md), [W326](bugs/W326-seeds-that-never-reach-the-bench.md)). Nothing here was timed, and the options that were not chosen were not built.

## Variables

The host's environment must not leak in, or a run would not repeat. So the most that can be done for a forgotten variable is to name it.

| Who knows that the submitter had it | |
|---|---|
| The client, as it prints the result | `tine wait` may run in another shell, days later. And every miss would have to be kept, though libraries ask for dozens |
| The job, by name | A shell with a few tool modules has kilobytes of names, and a job of over 4 KiB leaves its entry |
| **The job, by four bytes of each name's hash** | Chosen. The node drops every other miss. No task sees them, so no hash depends on them |

`getenv` is wrapped at the link, so prebuilt libraries are seen too. `--env` covers the top's `env`, unlike `--input`: a flag that a default overrode would be the same silent loss again.

## Plusargs

| For `+cycles=10` at the top and `+cycles=5000` in a test | |
|---|---|
| Put the test's first | Mends `$value$plusargs`, and breaks each loop over `argv` and `+verilator+seed+`, where the last wins |
| Drop the top's | Needs a list of all plusargs that add up, and a bench's own would be lost in silence |
| **Repeat the test's before the top's** | Chosen. The first match and the last are both the test's, and nothing is lost. A collector sees one value twice |

UVM's `+uvm_set_` family is known to be applied in order, so it is left as it was written.

## Seeds

| Option | |
|---|---|
| Refuse a list with no `{seed}` | Refuses benches that read entropy, and passes a misspelt plusarg |
| Compare the tests' logs | A verdict would depend on other tests, and a quiet bench would fail |
| **Watch what the bench reads** | Chosen. The hooks for a shared boot were already in every program |

The node says which arguments and variables it made from `{seed}`. That replaced a search for the seed's digits, which missed `1{seed}`, and took `+cycles=7` for seed 7.

Giving `+verilator+seed+` to `commandArgs` is not enough. The seed may go to a context that the model does not use, or be replaced by `randSeed`, or the stimulus may come from `rand`.
So the pass reports the value that Verilator's generator really starts from. A bench that draws nothing at all is let through if Verilator was given the seed, since lists put
`seeds` and that argument at the top for directed tests too.

What is left passes as it did: a seed that is read and ignored, as by a `main` that copies all of `argv`; and a private generator with a fixed seed, beside a `+verilator+seed+` that nothing draws from. [A later design](evidence-for-a-pass.md#seeds) took up both.

### Seeds as a count of copies

The first version failed every test whose seed had not arrived. That broke each list that uses `seeds = N` to get N copies of a program with no stimulus at all: three of our own tests, two benchmarks, and the
load generators of the farm. Those followed the manual. So a program that evaluates no model, draws from no generator that we can see and is offered no `{seed}` passes, with a warning.
The price is one false pass: such a program may have a private generator, whose seed the list forgot to give. Any Verilated bench, any use of `rand` or `<random>`, and any misspelt `{seed}` argument still fail.

That left the fault itself in place for such a program: one run was still reported as twenty passes, each with a seed that it never used. No rule can fail it and spare the load generators, since
those are the same thing: a private generator, keyed by a fixed argument. But each copy's verdict is true, and only the claim that they differ was false. So the claim went. The runtime tells the node that
the test is a copy, the step keeps that, no report gives it a seed, and the count reads `20 passed (1 different, and 19 only repeated)` ([W660](bugs/W660-copies-count-as-seeds.md)).
