# A starved node can refuse a request later than the promised 5 s, or with a 502 or 504.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 41.

**How it showed.** One check counted 77 late refusals, of up to 5.7 s. `TestStarvedNodesRefuseInTimeAndKeepTheirStacks` fails. See [starvation](starvation.md).

**Cause,** from reading. The deadline is kept by the same process that gets no processor time.

**Test.** No script in `test/known` shows it.
