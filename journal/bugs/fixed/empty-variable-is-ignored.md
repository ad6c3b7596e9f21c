# An empty `NODE_OPTIONS` did not clear the image's.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`.

**Cause.** Where the platform adds to a variable or reads one, an empty value was taken for none. That held for the other runtimes' options, `TZ` and `LD_LIBRARY_PATH` too.

**Fix.** All read it through `Release.Variable`.

**Test.** `TestAnEmptyVariableClearsTheImagesOptions`.
