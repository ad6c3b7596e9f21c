# `prepare-reboot` passed over a suspended app, so a change of kernel emptied its cache.

Status: fixed. Rank B.

**Found by** three testers, models, at `3674944e`.

**How it showed.** The verb said that the node could be rebooted. After a kernel that runs no image, and `resume`, Redis had no keys, while the sleeper beside it had all.

**Cause.** Keys are saved by a Redis that runs, and a suspension let no part start. So the verb left such stacks out, without a word.

**Fix.** A suspension now bars the app alone, in the one place where a part starts. The preparation wakes PostgreSQL and Redis, saves them as for any sleeper, and leaves the app in its image. Saving the keys at `suspend` was the other way, but would have missed the apps that are suspended already, and unlogged tables.

Renewals and moves needed nothing. A move runs no part, and a renewal waits for `resume` while the node keeps the files that the images map.

**Cost.** With `--stop` a suspended app gets no SIGTERM, since that would run it. It has one at its next wake if its image still runs.

**Tests.** `TestAPreparedRebootKeepsASuspendedAppsKeysAndDoesNotRunIt`.
