# Python's `multiprocessing` with `spawn` or `forkserver` booted at every wake.

Status: fixed. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** `sem_open` maps a file under a passing name, links it to the semaphore's, and deletes the first. The engine saw a deleted file that still had a link, which a copy could not stand for.

**Fix.** Such a mapping in `/dev/shm` is saved under the name that the file has there. The image's format is as it was.

**Tests.** `TestPythonsPoolsWakeFromTheirImagesHoweverTheyWereStarted`, and the scenario `test_named_semaphore`.
