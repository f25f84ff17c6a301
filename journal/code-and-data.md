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

**Still not caught.** Code that is declared a variable and called through a pointer that the last rule misses, or a few unnamed instructions outside any function that are reached by arithmetic alone,
is taken for data, and runs unpatched. A short table that reads as code is taken for it if it has an unwinder's entry of its own, is a declared function that traps only for a flag, lies in a function that jumps indirectly, or is found only by arithmetic on a function's address. So is a copy of a long run of real code.
