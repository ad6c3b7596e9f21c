# Which value of a variable stands

Topic: Data and ownership. A release records which variables came from a file, and a file changes only those.

**Problem.** A model that deployed Heroku's Django starter got `DEBUG = True` from its committed `.env`. It turned that off with `env set`, and the next deploy turned it on again. A `rollback` brought back a rotated secret without a word.

| Option | Why not |
|---|---|
| A file sets only what is unset | Editing `.env` and deploying would do nothing |
| Record the names that were set by hand | Every earlier `env set` would still be undone |
| Record the names that came from a file, and take over any whose value agrees | `env set` of the file's own value would not last |
| **Record both, and leave unknown ones unless the values agree** | Chosen: `Release.EnvFromFile`. It is left out below format level 5, which errs towards keeping a value |

**Tracked files.** `git ls-files` is asked, and only inside a work tree. If git then fails, so does the deploy: either guess could be wrong in production. go-git would spare the program, but is a large library for one question.

**Other misreadings.** Backticks are now quotes, as in Node's dotenv. `KEY: value` and unclosed quotes were refused already. `${NAME}` and `$(command)` are expanded by some readers and not by others, and expanding shortens passwords, so they stay text and `deploy` names them.

## Names with a dot in an image

| The image has | `deploy` |
|---|---|
| A command that starts with a shell like dash, which drops names with a dot, or with a script of that shell, also behind `tini`, `env` or `timeout`. A worker, if `/bin/sh` is such a shell | Refuses such a variable of yours. One that the current release may drop already is only named. |
| Such a shell or script later in a command, or `npm`, `pnpm` or `yarn`. A shell that the node cannot try | Names each such variable, since it may be dropped. |
| Such a name in its own `ENV`, and a line for that shell (a `Procfile`, or `CMD` in shell form) | Refuses it, unless the current release drops it too, or each line has `env NAME=VALUE`, which must stand right before the program itself, not before `npm` or a script. Then, and if the image's own script drops it, `deploy` only names it. |

## Development switches in detail

These take effect only from `-e`, `env set` or `[env]`. In `.env` or an `--env-file` they are turned off, for the build too, and `deploy` says so.

| Variable | If it is | It becomes |
|---|---|---|
| `NODE_ENV`, `RAILS_ENV`, `RACK_ENV`, `APP_ENV`, `FLASK_ENV`, `ENV`, `ENVIRONMENT` and their like | `development`, `dev`, `local`, `debug`, `test` or empty | `production` |
| `GIN_MODE` | The same | `release` |
| `FLASK_DEBUG`, `QUART_DEBUG`, `PYTHONDEVMODE` | `1`, `true`, `yes` or `on` | Off |
| `DEBUG`, `APP_DEBUG`, `DJANGO_DEBUG` and their like | The same | Apps differ in what turns these off, so the deploy is refused until you have given a value once, as in `-e DEBUG=False` |
| `DJANGO_SETTINGS_MODULE` | A module such as `settings.dev` or `settings.local` | Not set by this deploy |
