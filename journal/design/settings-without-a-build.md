# Changing a setting with no build

Topic: Data and ownership. `settings` makes an ordinary release, and the node adds a missing folder to the files that it has.

**Problem.** To persist one folder, Strapi and Uptime Kuma were built again, for 140 s and 106 s. `client.Change` took every setting without code already, but a writable folder is a mount, and needs a folder in the release's files to cover.

| Option | Why not |
|---|---|
| A route and a record of their own | Roles, ceilings, suspension, the audit, rollback and fork would each need the rule again. A release has them all |
| Make the mount point at each boot, in an overlay | More work on every wake, and earlier nodes could not run the release |
| Refuse a folder that the release lacks | That is the usual case: `data` is in no repository |
| **Pack the release's files again, with the folder** | Chosen: `bundle.Store.WithFolders`. They borrow from the current bundle as a redeploy's do |

Only the last was built. An image is left out, since packing would turn each of its hard links into a copy, and it has no build to spare.

**A trap.** A pooled file's own time is not the one that its app sees, which is in the mask. Packed as it lies, every package would have changed its time, and Python's bytecode would have been stale. `TestAddedFoldersLeaveEveryFileAndItsTime` fails without `mask.TimeOf`.

**Times,** with the boot, of one run each on one node with four busy cores:

| App | Files | `idle=1m` | `persist=uploads` |
|---|---|---|---|
| Knex | 1,841, 15 MB | 0.26 s | 0.57 s |
| Drizzle | 3,124, 130 MB | 0.29 s | 0.74 s |
| Prisma | 4,866, 243 MB | | 1.43 s |

**Left as it is.** Even `idle` boots the app anew, as `env set` does. The client works the lists of folders out from the current release, so a deploy that began before `settings persist=…` and ends after it may take the folder off again. It says so, and the files stay.
The role `read` cannot show the settings, since they come with the releases, and a cron line may hold a secret.

## References in variables

Next.js's SaaS starter wants `POSTGRES_URL`. Values were always plain text, and many passwords have a `$`.

| Option | Why not |
|---|---|
| Expand every value at each boot | Changes what stored values mean, and an earlier node would boot the app with another environment |
| Any `${NAME}` | A password may hold one. Two fixed names cannot be met by chance |
| The client replaces it once | After `env set DATABASE_URL=…` the other variable would still lead to the old database |
| **Store the resolved value, and beside it what was typed** | Chosen: `Release.EnvReferences`. Each release resolves them anew, and a boot or a wake does nothing more |

A change names its references in `refer`, so callers of the API and earlier clients still store text. The client leaves out a value that the app has as that very text already, and all of a `.env`, so that `env list` reads back exactly.
`PORT` cannot be referred to, as it differs from one boot to the next.

**A wrong guess.** The field was first optional below level 7 (`d2f93906`), as the resolved value works there. But a reference that was made during an upgrade then silently stayed behind when `DATABASE_URL` was replaced, which is the third option's fault again. It is now refused.
