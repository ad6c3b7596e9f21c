# A value of `.env` still overruled the files that a build prefers.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** In two ways. A site that gained a `.env.production` after its first deploy kept the value of `.env`. And `.env` beat `.env.staging` under `--mode staging`.

**Cause.** [The first fix](dotenv-overrules-production.md) left the name out of the deploy, but an app keeps what a deploy does not mention. It also knew one file only.

**Fix.** The deploy unsets a value that came from a file, and reads the file of the mode that the build's command or scripts give.

**No bug.** The tester also saw that `env set` leaves a built site as it is. It starts no build, as changing a variable in a clone starts none. The manual now says so. And `.env.production.local` counts for nothing: a clone lacks it, so it is not uploaded.

**Test.** `aBuildGetsItsProductionVariables`, a case of `TestBuilds`.
