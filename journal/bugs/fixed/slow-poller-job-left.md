# An app fell asleep over a due job if its Sidekiq polled less than once a minute.

Status: fixed. Rank C.

**Found by** a tester, a model, at `4dda90e5`.

**Cause.** A job that was a minute overdue counted as one that no worker takes.

**Fix.** Every Sidekiq moves the due jobs of all queues, so such a job keeps the app awake for as long as one runs and is not quiet.

**Test.** `TestAnOverdueJobWaitsForASidekiqThatSeldomPolls`.
