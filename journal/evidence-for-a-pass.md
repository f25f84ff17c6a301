# Evidence for a pass

**The problem.** Testers found nine ways in which a failing bench passed (W102 to W104). In each, Tine could not tell, and said `passed`.

## Errors

| Option | Verdict |
|---|---|
| More forms of time stamp | `$timeformat` takes any suffix, and a bare `$stop` under an error limit prints no `%Error` |
| Call `errorCount()` as the test ends | The context is usually destroyed by then, and there may be several |
| Fail at the first error | The point of an error limit is to see the later ones |
| **Follow the context's three setters, and judge at the end** | Chosen. They have the same names in 5.006 and 5.052, and a harness can still take an error back |

UVM counts in SystemVerilog, so its errors are known only by their text. After other words a message must have UVM's form, since its summary says "demoted UVM_ERROR reports".
`%Error:` counts anywhere. We first meant to spare it after a word and a space, as in a sentence, but that is just what `$write("step 3 ")` leaves.

## Seeds and a shared boot

[The first design](branching.md) refused a test for which the boot would have gone otherwise, but exempted the seed. Every bug came through that exemption.

| Option | Verdict |
|---|---|
| Follow the boot's numbers to their uses | It needs a taint for every byte |
| Refuse several seeds after any boot that drew | UVM always draws, and could never share a boot |
| Compare the tests' outputs | A printed seed makes them differ |
| **A draw is a read of `+verilator+seed+`** | Chosen. It removes the exemption. A list that means to share the boot's numbers says so, with a fixed seed, and then lone runs share them too |

A `main` that only looks for its own options must still be able to share a boot. So the pass follows `argv` through the file's variables and functions. `getopt`, a comparison with a constant, and a look at the
first 16 bytes cannot reach a seed's digits. Any other load of an argument is reported as it happens, and an `argv` that escapes has been read whole.

The generated benches ask for more than "seeds differ": the numbers of the plain build. So mixing now stops once Verilator's only generator has been given the test's seed.

**What is left.** If the boot drew nothing, and the test reads its seed and draws nothing that Tine sees, it passes: it may have an LFSR, as the real night's bench does. Such a test does just what it would alone.
