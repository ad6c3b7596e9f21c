# A deploy that makes a cache durable empties it, and succeeds, if the disk is short or the installed Redis is an earlier one.

Status: fixed. Rank B.

**Found by** a tester, a model. No release had it.

**How it showed.** With 250 MB of keys and 450 MB of free disk, `deploy --redis durable` left 0 of 25,000 keys. So did a deploy that added a worker where Redis 8.8 ran and 7.0 was installed.

**Cause.** Any boot that failed with saved keys blamed the keys, also if it had only failed to copy them to the volume. And this stop, unlike a renewal's, did not ask which Redis would boot.

**Fix.** A first durable boot that fails is tried again as a volatile one. Before the stop, the trailer of `FUNCTION DUMP` tells the running Redis's format; after it, nothing could run the keys.
In both cases the cache stays volatile until the next deploy or wake. A deploy fails with the reason, and a plain boot logs it.

**That was not enough.** With 300 MB free the stack still ended during the copy, as in a crash. The room is now reserved before any is written, and that run keeps all its keys. No test holds this part.

**Nor was that.** A question that failed passed for a yes, so a password on the default user, a rule against `FUNCTION` or a timeout skipped the check. The node now asks as its own user.
An older image's user may not ask, and an app can delete it. So if there is still no answer, or the trial fails, the cache is restarted only if it runs the installed files.
Refusing whenever there is no answer would have barred every older image with a password, though its Redis is unchanged.

**Cost.** After any update of its files, such a Redis refuses the deploy until it is renewed. A renewal reads the format from the saved keys.

**Tests.** `TestACacheWhoseKeysFindNoRoomStaysVolatile`, `TestACacheIsNotRestartedAsAnEarlierRedis` and `TestACacheThatHidesItsFormatIsRestartedOnlyAsTheSameRedis`.
