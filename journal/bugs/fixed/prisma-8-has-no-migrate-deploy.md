# With Prisma 8 a new app got no migration and no notice, or failed at each deploy.

Status: fixed. Rank C.

**Found by** a model that compared the code with Prisma 8.1, which refuses `migrate deploy`.

**Cause.** The command and the lock file of Prisma 7 were assumed.

**Fix.** The version comes from the packages' lock file, or else from the range. From 8 on, `deploy` names the `release:` line to add. An app whose deploys have run Prisma so far is refused until it has one, since its new code may need the tables.
`prisma db migrate` is not run unasked, as nobody has tried it here.

**Test.** `TestPrismasCommandFollowsItsVersion`.
