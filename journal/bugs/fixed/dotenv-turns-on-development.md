# A laptop's `.env` turned development mode on in production.

Status: fixed. Rank A.

**Found by** a tester, a model, at `53947997`.

**How it showed.** With `NODE_ENV=development`, Express showed visitors its stack traces.

**Cause.** Only `PORT` and the two URLs were dropped from the file.

**Fix.** A switch that is on is replaced by its value for production, unless `-e` or `[env]` sets it. Dropping it would not do: an app keeps the value of an earlier deploy, and Express, Rack and Gin take no value for development. A flag becomes empty, since `bool("0")` is true in Python. An app that parses it as a number then fails its deploy, which is the safer error. `staging` passes, since `production` could select another database.

**An app's own switch** passed, since the names were a list. Now `deploy` asks for the value of any variable that is on and has `DEBUG` or `DEV` as a word of its name, and of any mode or environment that is `development` (`TestAnAppsOwnDebugSwitchNeedsItsOwnersWord`).

**Limits.** A switch with another name still passes: only the app knows what it means. `DJANGO_SETTINGS_MODULE` has no known value for production, and is only dropped: an app that has it from an earlier deploy keeps it.

**Test.** `TestDevelopmentIsTurnedOnOnlyOnPurpose`.
