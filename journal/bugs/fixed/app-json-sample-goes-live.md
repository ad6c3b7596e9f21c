# A sample password from `app.json` went live, a required blank was skipped, and an add-on's name was dropped.

Status: fixed. Rank A.

**Found by** three testers, all models, at `3674944e`.

**How it showed.** `"ADMIN_PASSWORD": {"value": "changeme"}` opened the admin pages to all who had read the repository, and `deploy` printed the line that a random secret gets.
With `"value": ""` and `"required": true`, nothing was asked and the app used its built-in password. A Redis with `"as": "QUEUE"` left `QUEUE_URL` unset, with no word.

**Cause.** The file describes a form that a person fills in. It was read as if that person had accepted every field.

**Fix.** Each value that is taken is printed. One whose name or description speaks of a secret is not taken, and `deploy` asks for it. A blank is no value, in `app.json` or in `.env`: only `-e NAME=` makes a required variable empty.
An add-on's name becomes a reference to the stack's server. Two add-ons of one kind would share that server, so then the name is only reported.

**Limits.** A secret with a harmless name and description is still set, though in plain sight. Refusing every sample would stop each app whose file has only a title or a size.

**Tests.** `TestNoSampleGoesLiveUnseenAndNoneAsASecret`, `TestAnAddonsNameLeadsToTheStacksServerUnlessTwoWouldShareIt`.
