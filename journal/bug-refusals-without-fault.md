# Requests can be refused with no fault in force, as during the drain of a large stack.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 44.

**How it showed.** One check counted 143 refusals in its first 2 s. A scheduled call was also missed during a fault. See [checker](checker.md).

**Cause.** In a drain, saving and copying a large heap takes longer than a request may be held. The rest is not established.

**Test.** `load/drain_refuses_requests.py` in `test/known`, expected to fail. It shows the drain; the other refusals have not repeated.
