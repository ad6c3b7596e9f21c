# A BullMQ job that blocked its worker for over two minutes was frozen, with no wake.

Status: fixed. Rank C.

**Found by** a tester, a model, at `4dda90e5`.

**Cause.** In `execSync` the worker cannot renew the job's lock, and the node took a job without a lock for a dead worker's.

**Fix.** A job that is active, and that the present workers took, is running, for up to an hour. If its worker has died, the next one puts it back.
At first this had no bound, and counted the minute before the server was ready, so a job that a former release had left kept the app awake for good. A job that is taken before then still has only the two minutes.

**Test.** `TestABullJobThatKeepsItsWorkerFromRenewingTheLockIsRunning`.
