# Migrations of Node apps, and app.json

Topic: Data and ownership. Only a new app with its own database begins to migrate, and only where its manifests show that the program is set up.

**Problem.** Kutt (Knex) and Next.js's SaaS starter (Drizzle) deployed, and answered 500 for want of tables. But a migration that nobody asked for can do harm, and no source is to be read.

| Option | Why not |
|---|---|
| Run the program whenever the package is listed | An app that calls Drizzle's or Knex's migrator from its own code may have no settings for the program, so its deploy would fail. A database from `db push` or a dump has tables but no record of them |
| The same, and ignore a failure | A half-migrated app would go live |
| Run the script named `migrate` | It is often `prisma migrate dev`, which may reset the database |
| Look into the database for the program's table | Its name is a setting in source, and the client would need to wake the database before each build |
| **The rules below** | Chosen |

| The app | `deploy` |
|---|---|
| Has a start script that migrates, also through other scripts; or a `release:` line; or another kind of database | Does and says nothing |
| Has a `Procfile` | Names the line, at the first deploy |
| Is new, and has one way to run `prisma migrate deploy`, `drizzle-kit migrate` or `knex migrate:latest` in its scripts, or just Prisma's lock file in `prisma/` | Runs that, with the script's options and without its other commands. Scripts for tests and development do not count |
| Ran that program in its current release | Goes on running it |
| Exists without that; or is new with `--no-start` or an outside database; or has no such script, or several | Names the lines to add |

An outside database is known by `DATABASE_URL`, by `DB_HOST` and its like, or by any `postgres://` value, unless they lead to the loopback. That list missed too much, and now only spares an attempt: [the node keeps the step inside](keeping-a-step-inside.md).

**Tried** on a running node, each with a first migration, a second in a redeploy, and a sleep and a wake: Knex 3.3.0 with `--knexfile`, drizzle-kit 0.31.11 with `POSTGRES_URL=${DATABASE_URL}`, and Prisma 6.19.3.
Prisma's native engine could not be fetched, so it ran with the WebAssembly engine of its package, and with a patch in the trial app for a column type that its adapter lacks. Prisma 7, and the snapshots of Drizzle 1.0, are untried. CI has a stand-in for the program.

## app.json

As on Heroku it counts only when the app is made, so no app that exists changes.

- A missing required variable stops the deploy before the upload. A warning would let an app go live with its default password, after a build of minutes. Many such files are stale, so the error also names `--exclude /app.json`.
- Defaults yield to every other source, and development switches in them are turned off as in a `.env`. A secret is stored as if set by hand, or a blank in `.env` would replace it at the next deploy.
- Samples are shown or asked for, and `postdeploy` is [no longer run](../bugs/fixed/guessed-step-reaches-outside.md). Until then it was part of the first release's migration. Run afterwards, it could not help an app that needs its tables to boot, and a lost client would leave it undone. So it cannot call the app.
  It follows a `release:` line, as on Heroku, but precedes a detected migration, after which Rails would refuse a `db:schema:load`. With an outside database it is not run.
- Two first deploys that overlapped each made a secret and ran `postdeploy`. Such a deploy now says `?first=true`, and the node refuses it if the app has a release by then. So does one that makes a new Rails app's key. Earlier nodes ignore that.
  If a node dies in a first deploy, the database stays, and the next deploy runs `postdeploy` on it again.
- Expo and others use the same name, so any other shape reads as empty. `formation`, `buildpacks` and Dokku's keys are not read.
