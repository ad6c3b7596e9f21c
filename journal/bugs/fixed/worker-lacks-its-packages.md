# A worker in another language than its server got no packages.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** Detection read only the `web` line.

**Fix.** A build also installs those of each language that a worker's program belongs to. A folder that is deployed as it is still gets none, nor does a bare `python` or `ruby`: a first fix hid the node's own packages from such a worker.

**Test.** `TestAWorkerInAnotherLanguageGetsItsPackages`.
