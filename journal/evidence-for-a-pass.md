# Evidence for a pass

A test used to pass unless a known bad line was seen. About fifty bugs were false passes, and each fix added a pattern that followed one version of one tool. [W3107](bugs/W3107-a-simulator-fails-and-its-test-passes.md) and
[W3109](bugs/W3109-one-simulation-passes-as-many-seeds.md) were the next. Only the options marked as chosen were built.

## cocotb

| Who reads `results.xml` | |
|---|---|
| The judge, among the test's outputs | It cannot tell that cocotb began, since a quiet one prints nothing. pytest builds in `/tmp`, `outputs` may drop the file, a second simulation writes over it, and the list's folder may have an old one |
| **The kernel, as each simulator's process ends** | Chosen. It has begun when it maps `libcocotbvpi_*` or `libcocotbvhpi_*` as code. The file is where that process's `COCOTB_RESULTS_FILE` says, and must be newer than that moment |

A run keeps its own kernel, so old runs replay to their verdicts with no check of versions. The kernel links no XML library, and needs none: Python escapes every bracket that is no tag's.

The three releases differ. 1.9 gives a failure a `message`, 2.0 an `error_type` and an `error_msg`, and 2.1 a `type`, with `<error>` for a test that could not start. 2.0 records a test that a filter left out as skipped, so "has a test" must mean one that was not.
2.1 records an expected failure as skipped too, with the type `cocotb.xfail`, and that one did run.

## Icarus's `$stop`

Under `vvp -n`, Icarus 11 ends at `$stop` with the same text and status as at `$finish`.

| Option | |
|---|---|
| Fail every `vvp -n` that has no `pass` | That is the commonest way to run Icarus, and most such tests are sound |
| Fail it if its design has a `$stop` anywhere | Still fails each sound bench that would stop at a mismatch |
| **Run it as `vvp -N`** | Chosen. That differs only in its status at `$stop`, when the test fails anyway. With a `pass` or an `expect` it is left alone, since benches that end with `$stop` followed the manual by giving one |

A simulator's status counts behind a pipe, but not if its stdout is a file. The manual has always told a script that expects a failure to send the text there.

## Libraries

OSVVM, UVVM and SVUnit count their own errors, and let a bench say that it expects some. So an error of theirs waits for the report, and counts unless that says success. They are known by their text, since they are compiled into any simulator.
Their forms were taken from their sources, and then provoked.

cocotb 1.9.2, 2.0.1 and 2.1.0 were run on Icarus, with sound, failing, expected, skipped, empty and dying tests. So were OSVVM 2022.12 and UVVM Light on GHDL 2.0, and SVUnit on Verilator 5.052, each sound, failing and ending early.
All had the right verdict. pyuvm's example with negative tests passed once its list excused their messages. The forms of later releases of OSVVM are from its sources alone, and no UVM bench was run for its missing summary.

## Seeds

Python asks for entropy for its hash tables, again on `import random`, and again on `import multiprocessing`, the last just as a test's own `os.urandom` does. So no rule on a draw's size or flags can tell a driver's from a test's.

| Option | |
|---|---|
| Refuse each command with several seeds and no `{seed}` | It refuses cocotb's default, a generator that reads `/dev/urandom`, and a test of races. All are sound, and the way round it, an unused variable, turns the check off |
| **Count a draw only from a program that is no interpreter and starts no other, and none once a known simulator has run** | Chosen. cocotb counts by itself, when it takes its seed from the clock |

For a bench, a plusarg that passed through the hands of `main` is now only weak evidence. It is enough, as before, unless the bench asked Verilator for a plusarg with `seed` in its name and found none.
That is a guess from a name, but it can only fail a test, and the reason names the plusarg.

## Forgotten files

| Option | |
|---|---|
| Fail at every file that cannot be opened | Benches look for optional files as a matter of course |
| Ask the submitter's host when the run has ended | The verdict would depend on who waits for it, and when |
| **Keep digests of the names near the list with the job** | Chosen, as for variables. A replay has the same names |

## From spellings to causes

A tester got past five of the fixes above, each by another spelling of the same script. They had guessed from a command's words, or from the test's text as a whole, what the kernel can see.

| Question | What was tried | What decides now |
|---|---|---|
| Did an error end this simulator? ([W3940](bugs/W3940-a-known-error-still-hides-a-later-status.md)) | Patterns in the judge, and then narrower ones. Neither knows which simulation printed a line, so one's `$fatal` hid the next one's `$stop` | What that process printed |
| Is its text judged? ([W3942](bugs/W3942-a-stop-passes-if-its-log-has-another-name.md)) | Its stdout's path, and then every name of that file and of its `-l` log. Both miss a copy, and a log that the bench opens | The files that it wrote, and whether a log has its last line |
| Was it killed? ([W3943](bugs/W3943-timeout-of-vvp-without-n-passes.md)) | Its wait status | Also the signals that it handled |
| Did its seed reach it? ([W3944](bugs/W3944-more-seeds-that-only-name-an-output.md)) | Patterns over the command | Also the words that programs were given, beside the files that it wrote |
| Is a sleeper a checker? ([B3945](bugs/B3945-a-watchdog-fires-after-break.md)) | Any holder of a pipe; whether the pipe has bytes; 10 s for those in doubt | Whom the pipe was redirected to |

The older patterns stay in the judge, since a saved run keeps its kernel and must keep its verdict.
