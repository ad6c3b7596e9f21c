# PostgreSQL is not held to its app's `--cpus`.

Status: fixed. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 20.

**How it showed.** Queries used 2 cores under `--cpus 0.25`.

**Cause.** The limit is set on the app's part only.

**Fix.** Each stack has a cgroup above those of its parts, commands and backup tools, with the release's quota (`sandbox/shares.go`). A quota for each part would have given three times the limit.
The app keeps a quota of its own too, since runtimes read that one. Version 1 refuses a parent's quota below a child's, so during a deploy the higher of the two releases' holds.
The quota is lifted while PostgreSQL boots and while a server stops or loads its keys: their time limits are fixed, and missing one loses the cache.
`--memory` still leaves the servers their 2 GB each, since an app with 128M that runs today would else lose its database.

**Cost.** An app with a low `--cpus` wakes, queries and backs up more slowly. Each stack has one more cgroup. The nesting has run under version 1 only.

**Test.** `TestThePartsShareOneQuotaOfProcessors` and `TestADeployChangesTheQuotaOfProcessorsEitherWay`. The find was `known20_database_escapes_cpus`.
