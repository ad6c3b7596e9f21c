# An app that sleeps and wakes can hold several times its memory limit.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** One process held over 600 MiB under 200M after its forks had exited. A leaking one reached 700 MiB under 128M.

**Cause,** from reading. `makeRoom` in `engine/pager/copies.go` never lowers the allowance for copied pages. Pages that are not loaded count nowhere, and a save
allows five times the limit even without forks.

**Test.** `tenants/memory_limit_lifted_by_wake.py` and `tenants/leak_outgrows_memory_in_sleep.py` in `test/known`, expected to fail.
