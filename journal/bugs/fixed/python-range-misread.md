# Python's ranges of versions were read by npm's rules.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** On 3.11.2, `>3.11` and `>=3.11.0rc1` were refused, and `<=3.11` ran.

**Cause.** Only the operators were translated. To npm a missing number is any, and to pip zero.

**Fix.** Each clause is translated for its meaning, for Ruby too. A library for PEP 440 would have had to run on nodes, and earlier ones know only npm's notation.

**Test.** `TestPythonsRangesKeepTheirMeaning`.
