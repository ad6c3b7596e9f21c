# A BullMQ job that blocked its worker for over two minutes was frozen, with no wake.

Status: fixed. Rank C.

**Found by** a tester, a model, at `4dda90e5`.

**Cause.** In `execSync` the worker cannot renew the job's lock, and the node took a job without a lock for a dead worker's.

**Fix.** A job that is active, and that the present workers took, is running. If its worker has died, the next one puts it back.

**Test.** `TestABullJobThatKeepsItsWorkerFromRenewingTheLockIsRunning`.
