# Names in a hierarchical build

**The problem.** With `--hierarchical`, each block is a model of its own, with an object for each instance. `wave` found two models and refused, and `core.pc` could mean any core.

| How to find an instance | Verdict |
|---|---|
| Note each object as it is evaluated, with its name | It changes the runtime and costs each evaluation something |
| Take the class from the generated call that makes it | That reads more of Verilator's C++, which changes from release to release |
| **Follow the wrapper's handle, and take its module from Verilator's tree** | Chosen, and the only one built |

The link stores only each handle's place. The reader copies each block's variables under its instances' paths, with the block's number in the highest bits of their offsets. So names, waveforms, `diff` and conditions
still see one model, and only the two places that turn an offset into an address know of blocks. The probe follows the handles at each sample.

The test passes with Verilator 5.006 and 5.052. The latter's trace declarations hand each block to `initLib`, which made the reader give up the top's wires.

**Left out:** a block's traced wires, and its forced or split signals. The probe has one buffer of traced values, and each instance would need its own.
