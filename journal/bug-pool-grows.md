# Under sustained overload the proxy's pool of connections keeps growing.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 39.

**How it showed.** It was seen in runs of under a minute, and none has been longer. See [proxy](proxy.md).

**Cause.** Not established.

**Test.** No script in `test/known` shows it.
