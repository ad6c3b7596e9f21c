# A token for one app can give that app any limits.

Status: open. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 20.

**How it showed.** It set 900G of memory, 50T of disk and 4,000,000 processes.

**Cause,** from reading. Requested limits have no ceiling.

**Test.** `tenants/known20_token_sets_any_limit.py` in `test/known`, expected to fail.
