# The compiler driver

`tine-c++` has to stand in for `clang++` under make, CMake and Verilator, which call it to preprocess, probe, compile and
link. The choices here are by argument unless a number is given; `tests/toolchain/test_compiler.py` holds them.

**Knowing when to link.** A program needs our runtime, our layout and a checksum stamped afterwards. Working out from the
arguments whether clang will link means copying clang's option table. Instead the driver always adds the same flags,
names `tine-ld` as the linker, and becomes clang. If clang links, `tine-ld` sees the finished command line.

**Flags.** `-march=x86-64-v3` would let clang fuse multiplies and adds, and so change results against a plain x86-64
build: contraction is off unless asked for. `-flto`, `-mrecip` and higher `-march` values are dropped, since a program
works without them. `-mavx512f` only warns: dropping it would break the compile of code that asks for it, and a task that
reaches such an instruction fails with a clear message anyway.

**One template, three builds.** An inline function may exist with marks (the testbench), without (the model) and prebuilt
(libstdc++, our runtime), and the linker keeps whichever it sees first.

| Option | Why not |
|---|---|
| Order the link so that marked copies win | The user's build system sets the order. The model and the runtime would also get marks |
| Make inline functions local to each file | Their addresses would differ between two files, against the language's rules |
| **Rename them by kind: `NAME.marked`, `NAME.unmarked`** | Chosen. Addresses differ only between kinds |

Virtual tables are renamed in unmarked code only, because gdb finds an object's type by its table's name. What remains:
an explicit instantiation is of the kind of the file that has it, and where the runtime and marked code share a virtual
table, the runtime's copy wins.

**Layout.** The libraries' variables get a segment of their own, so that a child that prints dirties no block of the
program's. Two mistakes, both of which crashed programs at once or soon:
- `.data.rel.ro` is constant in a static program, except libc's, which it writes while starting.
- `.tdata` followed other data, aligned only for itself. With a 16-byte-aligned variable in `.tbss`, libc and lld
  disagreed on where all thread-local variables were. The examples happened to be aligned; a Verilator testbench
  with tracing died in `strtod`. It now starts the segment.

**`long double`.** 18 members of `libm.a` hold x87 transcendental instructions, none of them for `double` or `float`.
Replacing the public functions would miss `sinhl`, `tgammal` and others that call them by internal names, so we define the
internal names, on glibc's own quadruple-precision functions; `check-libm` keeps the list whole. Measured on a busy
machine, two runs each: `logl` takes 790 to 940 ns, against 34 ns on the x87. `std::uniform_real_distribution` asks for
the same two logarithms on every draw, so the last two answers are remembered: a draw takes 30 to 34 ns, against 70 to 80
ns in a plain build, with the same sum over five million draws.

**Other layouts.** `ForkOptions` and `TaskFailed` pass between the program and the prebuilt runtime. After a header that left `#pragma pack(1)` on,
`only()` and reducers dropped everything and the job was `ok`; `_GLIBCXX_DEBUG` and the old `std::string` crashed. Passing only pointers and
lengths would have made the last two work, at the price of building every failure's report in the program's own code, with its ticks and
heap cap. `tine.h` refuses all three instead. The check is there and not in the driver, because a pragma or a `#define` is no flag.
