# An app with slow answers is sent far too much before its overload shows.

Status: open. Rank C.

**Found by** the developers, who are models, in the model of `internal/front/line`.

**How it shows.** An app with 50 workers of 0.5 s each goes from no load to ten times its capacity. It is sent half a minute of work, most of whose clients leave. It keeps 47 to 72% of its rate over that minute.
By reading, an app that shares its processor between all its requests, of very uneven sizes, may never be limited.

**Cause.** A queue is known only from answers that get slower, which takes three or four answer times. Until then the requests look like long polls. See [overload](../../design/overload.md).

**Test.** `TestASlowAppIsStillSwamped` in `internal/front/line`, with the tag `long`, passes only while the bug shows: the app keeps 66% of its rate.
