# W3104: a waiver or an excuse hid a later error, crash, hang or wrong result

**Status:** fixed

**Found by:** independent testers of the morning's reports, and of what the manual admits (X13).

**Showed:** a test that crashed, hung or wrote a wrong result after a waived line was `waived`. So was one with a second error, if its waiver had been copied from a reason, or the second was a quiet `$stop`.
An excused `$display` hid a quiet `$stop`. A waiver that only a second error needed was called unneeded. pyuvm's negative tests failed for their summary, even with `excuse`.

**Cause:** a waiver was matched against one sentence, and a second search looked only at lines, in another form than the sentence had.

**Fix:** [one judge](../findings.md) gives each test a list of findings, and a test is waived only if each is. Only lines that Verilator itself prints explain its count. A part with only waived errors is followed by the next.
Excused messages of pyuvm's explain its summary. A program that was built by 0.7.0 keeps the earlier judge, so that its saved runs replay; it must be built again.

**Test:** `tests/commands/test_findings.py`, and above all `test_verdicts_and_the_gate_agree_with_a_plain_model`.

**Cost:** a waiver of an error that also causes a crash, a timeout, an unmet `pass` or `expect`, or an exit after other words, must name that too.
Every line is now judged, and not only those up to the first error. These are the user times of a whole `tine run`, the worse of two, on a crowded host:

| The list | 0.7.0 | Now |
|---|---|---|
| One test that passes, with a million lines of UVM's | 0.60 s | 0.94 s, mostly for the evidence of W3107 |
| One with a million errors | 0.47 s | 2.2 s |
| One with a million lines, and then a bare exit | 0.68 s | 1.9 s |
| 5,000 tests with three errors each | 1.0 s | 1.4 s |
| 5,000 with three lines and a bare exit | 1.1 s | 1.5 s |
