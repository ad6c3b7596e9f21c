# With no `Procfile`, the alphabet chooses between two Go programs of one name and depth, and a test's `server` goes before the app's `api`.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** With `cmd/server` and `tools/mock/server`, three deploys of one folder gave the mock once.

**Cause.** One `go install` wrote both to `bin/server`. With no Procfile, the first by name was taken.

**First fix.** The deploy is refused if it would start that name, with the lines that choose. Other namesakes are not built, and are named.

The first version also refused folders that build no Go, and counted excluded programs, as another tester, a model, showed. With no Procfile the first by name now stays, unless another lies nearer the top.

**Tests.** `TestChancePicksNoneOfTwoGoProgramsOfOneName` and `TestNamesakesThatLeaveNothingToChanceAreNotRefused`.

A tester, a model, then saw `benchmarks/server` served in place of `cmd/server`. A choice in a top folder for tests, mocks or benchmarks is now refused if it has a namesake elsewhere (`TestAGoProgramForTestsIsNotServedInPlaceOfItsNamesake`).

**Final fix.** `admin/server` still went before `cmd/server`, and `test/server` before `cmd/api`. Each ranking had a folder that it got wrong, so there is none now. With no Procfile the only program starts, or the only one with a server's name if it is at the top or in `cmd`. The rest are refused with the line to write, some that deployed rightly among them. The test for top folders of tests went with its rule. `TestTheAlphabetPicksNoGoProgram` holds this.
