# Whose seed is it?

After a shared boot, a test may seed `srand` or an engine itself. That seed is one of three things. It is the test's own, and all is well. It is a constant, as for a pattern that a
checker makes again, and all is well too. Or it comes from the boot's randomness, so that every test runs one stimulus where lone runs would not.
Two fixes of [W192](bugs/W192-seeding-after-a-branch.md) could not tell these apart, and testers broke both.

| Option | Verdict |
|---|---|
| Mix the test's seed into any that is no literal | The first fix. `pattern(42)` failed in 4 of 4 sound tests |
| Know a seed by its value: the test's, or the number last drawn | The second. It refused `own + 1` and `make_unique<mt19937>(42)`, and passed the boot's `rand` |
| Compare the seeds that different tests gave | Not built. A constant and the boot's number are both the same in all tests, so it does not answer the question. And a verdict would depend on the other tests, against the contract, and could not be given as a test ends |
| Run a twin of each test with another seed | Not built. It keeps tests independent, at twice the cost, and has the same blind spot |
| Keep all that the boot drew, and refuse only those | Not built alone. `kept + 1`, which was refused, would pass |
| Follow every value in the program | Not built. It would slow every simulation |
| **Follow each seed back through its file** | Built, and undone: see below |

The pass starts at each seeding, before any optimisation, and adds code that computes an origin beside each value on the way. Origins are bits, and an operation has those of all its
operands. A local variable gets a second one for its origin. Members, globals, parameters and results go through a table in the runtime, by address.

Which stores are followed is only a search, by a member's type and place. It need not be exact: an entry holds its value too, and counts only while that is what is read. A miss gives
"unknown", which is judged as before. One coincidence is likely, a default of 1 that unseen code overwrites with the 1 of `+verilator+seed+1`. So the seed that the boot asked for is never taken from the table as a constant.

**Left out on purpose:** arrays, the library's classes, and functions that store, such as a bench's own generator. They are where a program spends its time, and each step followed is a call.
So are conditions: a count of the turns of a loop is made of constants, whatever ended the loop.

**Why it was undone.** It passed its own tests, at `-O0` and `-O2`, and is commit a242e6bf. A tester then showed these within half an hour.

| Program | Before | With it |
|---|---|---|
| `mt19937(OrElse(boots, own))`, where the helper picks one argument | Refused | Passed with one stimulus |
| A seed that is the count of a loop which the boot's seed ends | Refused | Passed with one stimulus |
| `unsigned s = 1; sscanf(arg, "%u", &s); srand(s)`, with seed 1 | Passed | Refused |
| A bench's own generator, whose state one seed reads | 0.09 s | 16 s, and 1.2 s with no `branch_at` |
| Inline methods that two files share | Passed with one stimulus | Depended on `-O` and the order of the link |

The first and third could be mended. The others follow from the design: it ignores conditions, follows every store to a member, and instruments one file's copy of a function.
So it traded one false pass for another, and could slow any program. The second option of the table stands.
