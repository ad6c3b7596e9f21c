# A large IVFFlat index failed every backup and restore.

Status: fixed. Rank C.

**Found by** a model that compared the code with pgvector's, by reading.

**How it showed.** The load stopped at the index: it needs more than `maintenance_work_mem`.

**Cause.** A load has 256 MB, and the app may have built the index with more, set for one session.

**Fix.** A statement that is refused for that is repeated with twice as much, up to 4 GiB. A higher limit throughout would let every sort take it.

**Test.** `TestAnIndexThatNeedsMoreMemoryToBuildIsSavedAndRestored`.
