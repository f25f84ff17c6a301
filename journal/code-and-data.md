# Telling code from data

The scan once took the whole code segment for instructions. But OpenSSL keeps its round constants there, and the sanitizer a hash before
each function. The scan overwrote those, so SHA-256 was wrong; and a few bytes of data put it out of step, so an `rdtsc` ran.

| Option | Verdict |
|---|---|
| Run a patched copy and read the original | x86 has no page that can be run and not read, without protection keys |
| Step through pages that hold both | Exact, but 10,000 times slower, and a cipher's table lies beside its inner loop |
| Patch only inside functions' extents | Much assembly has none, and some has tables inside them |
| **Follow the flow of control, and weigh what it does not reach** | Chosen: `program/code_map.cc` |

What is reached from a function's start, by falling through, by direct branches and by tables of jumps, is code. Each gap that is left is judged where it
begins, and wherever an instruction or a word of data has its address:

- A variable's bytes, and those that an instruction reads, are data.
- Inside a function, a gap whose address no instruction has is code, if it agrees with what is known. Those are the cases of a `switch` and the handlers of exceptions.
- Elsewhere, 16 likely instructions in a row that end where the next thing begins are code, and so are 32 whatever follows. What does not read as code is data.
- What is left is short, reads as code, and has its address taken. Mostly nothing in it need trap, and then it does not matter. Otherwise the program is **refused**,
  with the address and the remedy.
- The flow can lead into a table: past a call that never returns, or from a label that is declared a function. It then soon meets an illegal instruction, with
  more nonsense behind it. That program is refused too.
- A short table need have no nonsense in it. So in a function that the program has an address in, a patch also needs a *sure* way to it: a branch from elsewhere, a table of jumps,
  16 likely instructions, or an entry in the unwinder's tables. The return from a call and a gap count only if nothing names them, and the function takes no address within itself; or if the call is to a subroutine within it that plainly returns. A function that the compiler says holds no data is trusted throughout (`abi/only_code.h`). Otherwise the program is refused.
- Data can be run too. If it reads as a function that would have to trap, and a function that makes calls takes its address, the program is refused.

The kernel traps `rdtsc` and `rdtscp` too (`PR_SET_TSC`), so those need no patch where there is doubt, and cannot run even from the middle of an instruction.
Instructions that share bytes all trap if one must. Every step is linear, or is paid for from a budget that is, and the scan stops with its run.

**Checked** on all of 18 Debian archives, among them libcrypto, libgcrypt, nettle, GMP, GnuTLS and libjpeg-turbo, with and without symbols, against a sweep of each function.
None was refused. The one thing in a function that was left unpatched is a string in `RC4_options`. Stripping loses only functions that nothing calls.

**What that missed.** Code that is declared a variable and called through a pointer that the last rule misses, or a few unnamed instructions outside any function that are reached by arithmetic alone,
is taken for data, and runs unpatched. A short table that reads as code is taken for it if it has an unwinder's entry of its own, is a declared function that traps only for a flag, lies in a function that jumps indirectly, or is found only by arithmetic on a function's address. So is a copy of a long run of real code.

## Rule 11: ask who made the bytes

Each fix above was a finer guess, and NW10 and K24 survived them all: the same bytes can be a function or a table, and only their author knows. The link knows the author.

| Option | Verdict |
|---|---|
| Refuse all that is not proved | It refuses libc, and every function pointer |
| Trust each object that Tine compiled | `asm` in it can hold a table |
| Keep the scan in the node, and tell it the origins | Not built. The refusal would come at the run, with no file's name, and every later change of the scan would need the old one kept |
| **The link scans, by origin, and writes the traps into the program** | Chosen: `program/link_scan.cc` |

The compiler lists the functions that hold no data, by LLVM's `pcsections`, which follows a function through `--gc-sections` and moves no code. Those are decoded from end to end.
The system's archives are still judged by evidence, as above, and rest on the tests. All else is never changed. It is decoded from everything that names it, and refused if anything must trap but `rdtsc` and `hlt`,
which trap by themselves. Instructions that share bytes are now refused too, if one must trap.

A node only fills the listed bytes, 5 KB of list for an empty program. It keeps the old scan for programs of rules 10, so `called_data` and the doubts could not be deleted. The link of an empty program went from about 0.65 s of processor time to 0.8, on a busy host.

**Checked** on 109 of Debian's archives, each linked whole. In their own place none was refused. Copied elsewhere, and so foreign, 17 were. Fifteen have `cpuid`, an instruction beyond x86-64-v3 or the like, or a table among their assembly.
libstdc++ cannot be copied at all. Tk has a flag read after a call, probably of a function that never returns, whose archive was left out of that link.

**A wrong turn.** At first any indirect jump was taken to reach any case of a foreign `switch`. GCC keeps a flag across the jump in libjpeg, fontconfig and GLU, which were refused. Now that is assumed only where something other than the function's own table has the address.
