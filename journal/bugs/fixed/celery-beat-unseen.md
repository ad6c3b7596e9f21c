# An app slept through the tasks of a beat that a script had started.

Status: fixed. Rank B.

**Found by** a tester, a model, with `worker_main` and `add_periodic_task`.

**Cause.** The node knew beat by a command line, or by a worker's changed settings. `add_periodic_task` adds to the default's own dictionary, which does not count as changed.

**Fix.** It asks for the settings with their defaults. One of those is `Infinity`, which is no JSON. The first try failed on that, and so kept every Celery app awake, which the tester's script took for right.

**Cost.** An answer of 6 KB. An app that has a schedule and runs no beat stays awake too.

**Test:** `TestBeatsScheduleIsAskedForWithTheDefaults` in `internal/host`.
