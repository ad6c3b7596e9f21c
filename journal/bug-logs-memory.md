# Many `logs` calls at once can exhaust a node's memory.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 100 calls for 100,000 lines took a node to 1,500 MiB.

**Cause,** from reading. Each call holds a whole log (`front/api/logs.go`, `host/applog`), and nothing limits their number.

**Test.** `tenants/logs_calls_fill_memory.py` in `test/known`, expected to fail.
