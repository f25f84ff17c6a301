# Which of a command's bytes are surely code

A command's page runs where it lies only if each instruction that shows the processor has a trap over it. The sweep wrote those wherever a straight decoding found one, and so over data ([W3117](bugs/W3117-traps-are-written-over-data.md)).
A page that is in doubt is translated instead, which is always right and is slower. So the question is how few pages can be in doubt.

Times are seconds of processor time, the least of five, on a crowded host whose runs differ by up to 1.8 times. `libc` is a loop over twenty functions for strings, memory, locks and mathematics.

| Rule | `libc` | Verdict |
|---|---|---|
| Before: trap all that a straight decoding finds | 0.37 | It changes data |
| Write no traps | not built | glibc's AVX2 string functions lie beside their AVX-512 forms, so nearly every program would be translated |
| **Trap what branches lead to from the function's start, with no call on the way; doubt the rest** | 0.66 | Chosen. libm's PLT shares a page with one `fyl2xp1` that follows a call |
| That, and trust more FMA4 in a function that surely has some | 0.66 | A wrong guess: the pages that it freed were not the hot one |
| Guard the calls | 0.38 | Unsound: [W3786](bugs/W3786-a-switch-passes-the-guard.md) |

Data can follow a call that never returns, so what follows a call is never changed. To guard a call was to trap it, and to doubt the pages that it leads to only when it is run.
That let the host show wherever there was another way in, and no sweep of one function can know them all.

A function gets no traps at all if one of its branches disagrees with the straight decoding, or if it names one of its own bytes. In the first case it is decoded by its branches, so a `cpuid` behind data is still found.

These were timed with the guards. W3786's page has the times without them.

| Command | Before | After |
|---|---|---|
| gcc, on one small file | 0.17 | 0.19 |
| `vvp`, 300,000 cycles | 0.46 | 0.47 |
| Python, 100,000 rounds of JSON | 0.93 | 0.96 |
