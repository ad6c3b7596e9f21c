# A PostgreSQL of one's own in a folder such as `/opt/postgresql-17` did not boot

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model, with conda-forge's PostgreSQL 17. It came with our pinning of modules, and is not in `5369cf9`.

**How it showed.** `doctor` passed, and every deploy failed with status 127. The same files under `pg-17` worked.

**Cause.** A server is shown a copy of its modules, mounted over their folder. We took a `lib` folder for one of modules alone if its path held "/postgresql", as Debian's does. PostgreSQL's own build uses that same word
to decide the opposite: with it in the prefix, modules go straight into `lib`, beside `libpq.so.5`. The copy hid those libraries.

**Fix.** The folder is judged by what it holds, not by its name. One with versioned libraries is not covered.

**Cost.** Such a server runs on the installed modules, as one under any other name did.

**Test.** `TestAFolderOfModulesHoldsNoOtherLibraries`.
