# Long functions: building UVM

## The problem

A UVM bench took over three times as long to build with `tine-c++` as with clang, and its program had 491 MB. Verilator turns each class method into one long function, full of temporary strings and
counted references. Three things multiplied: the [inlining](faster-models.md) that Tine turns on in a simulator, the [second body](two-bodies.md), and the debug information for both.

## What was tried

One file, UVM 2020's `uvm_phase` from Verilator 5.052, at `-Os` with a precompiled header. Processor seconds, with all of a table's builds at once on a loaded host; one run each.

| Build | Seconds | Code, kB |
|---|---|---|
| clang | 14.4 | 443 |
| Tine before | 52.6 | 1,279 |
| No inlining on the paths of exceptions | 51.4 | 1,265 |
| That, and no variables for inlined calls | 45.8 | 1,265 |
| That, and one body in functions of over 100 calls | 32.3 | 778 |
| Little inlining outside loops, in functions with 30 calls that have something to clean up | 34.4 | 896 |
| All of such a function as by `-Oz` | 23.8 | 709 |
| That, and one body | 19.2 | 497 |

Cleanups were the first guess, and wrong: clang hardly inlines there anyway. Sparing loops kept too little of the gain, since UVM reports from within loops.

On a typical group of files those limits left 2.4 times clang's time, and limits of 8 and 25 calls left 1.8. So methods of classes have the lower limit. Other code keeps its optimisation, since a long `main` may hold the simulation's loop.

A generated function with 240 strings and pointers still took 13.6 s against clang's 5.0, and clang took 12.3 s with `-g`. The cost was in following each assignment to each variable through each block.
Leaving out the variables of the library's inlined functions gave 10.7 s. Declaring the function's own variables in its frame, as clang did before version 17, gave 6.8 s. Doing that for all code was rejected, since it makes gdb less exact.

## The result

A small bench on the whole of UVM, in 47 groups of files. The run makes, clones, compares and reports 150,000 items, with all builds at once on one core, twice; Tine's start is subtracted.

| | Build, processor seconds | Program, MB | Run, seconds |
|---|---|---|---|
| clang, with no debug information | 728 | 26 | 4.2; 4.2 |
| Tine before | 2,379 | 491 | 5.0; 3.9 |
| Tine, with limits of 30 and 100 calls | 1,397 | 324 | 4.4; 4.3 |
| Tine, with limits of 8 and 25 | 1,152 | 258 | 4.7; 4.3 |

So the build takes 1.6 times clang's time, where the target is 1.5, and a run may be a tenth slower than before. Its largest process had 1.3 GB against clang's 0.4, so the target for memory is missed too.
The last row is a trial that applied the lower limits to every function, and dropped all inlined variables. The rule as it stands was not timed on the whole of UVM.

## What is left

- `-fstandalone-debug` repeats every class in every object: 10 MB and 2.5 s for each. Without it, the link would have to find the model's types in other objects, and gdb would need one definition of `std::string`.
- gdb loses some locals of a long method sooner. A tester found one `int` optimised out at two stops of three, where it had been shown.
- A long function always marks its stores, as a cold one does. That removes no path, and adds none.
