# Testers against the first fixes after `53947997`

Topic: Tests and measurements. Models who wrote none of the code tried the new rules for sites, deploys and timed work. Most finds were the fixes' own regressions.

## Sites, deploys and restores

Each find showed in its one run, and its control did not. No data was lost.

| Find | Cause | Now |
|---|---|---|
| An app that builds its server into `dist/index.js`, beside Vite, was published as a site | A `main` that is not built yet counted as undeclared | Refused, with the line to add |
| A live server whose `start` also runs Vite was replaced by a site | The script was judged by its last command | Refused |
| After a maintenance page, an unchanged server became a site | Detection went by the current release | It goes by whether any kept release is a server |
| `DJANGO_DEBUG=True` became empty, which `!= 'False'` takes as on, and `int()` fails on | No value is off for every app: `False` and `0` are on for one that tests for any text | The deploy asks once |
| The file of an earlier `--env-file` was published by the next deploy | Only this deploy's file was known | A file that assigns one of the app's values is left out |
| With a build step, ignored files were published behind links, and in a `public` that webpack writes into | They were taken for the build's input | Left out of all that the site's folder reaches |
| `--search-path pubilc` changed a view's result | PostgreSQL passes over a schema that does not exist | Refused |
| The rule on 403 barred a rollback, and a maintenance page a fresh checkout | | [Both pass](../design/order-of-deploys.md) |
| A variable that moves from `.env` to `.env.production` keeps its old value | The app keeps a variable that a deploy does not mention, as the manual says | Unchanged: nothing tells it from one of an earlier `--env-file`. `env unset` removes it |

What held: ignored files without a build, real Vite's modes, forks' builds in Node, Go and Python, overlapping deploys beside a rollback, a kill and a rewind, `restore --redis`, `init`, and a half-upgraded cluster.
With the home's disk at 2 MiB/s, `prepare-reboot` and a drain kept a cache of 50 MB, and one request waited 25 s.

Not tried: the package and systemd; real Django, Rails, Gin and webpack; a kill within a restore's swap.
