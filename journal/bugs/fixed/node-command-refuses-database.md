# With `sslmode=require`, Node's driver failed in a `release:` line and in `run`.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** Only servers and workers loaded [the piece that trusts the stack's own database](node-pg-sslmode-require.md).

**Fix.** Commands load it too. As for a server, a script that starts Node's permission model must then unset `NODE_OPTIONS`.

**Test.** `nodeTrustsOnlyItsOwnDatabase`, a case of `TestBuilds`.
