# Trying to break deploys, the home, stops and variables

Topic: Tests and measurements. A model that wrote none of these fixes tried them on real nodes, and found one loss, several wrong answers and one regression.

It took from 10:45 to 11:15, fixes included, on a busy machine.

## What broke

| Tried | Came | Now |
|---|---|---|
| A release with a missing import, on 12 kinds of server | Six replaced a working one: Django (500), `php -S`, Node with a lazy import or one that listens early, Apache as a gateway (503), nginx that denies dot paths | [All 12 are refused](../design/asking-the-app.md) |
| The app writes its first file while a `release:` line seeds it | The confirmed note was lost | The line is fenced |
| A tool that hard-codes `~/.cache`; Yarn 1 | Their folders were on the volume | [Links into `/tmp`](../design/stop-first.md) |
| `pm2-runtime` | Each wake was a boot, unlike with `193cba1` | The same links. [Other sockets in the home](../bugs/fixed/socket-in-home-boots.md) still do that |
| A script whose trap passes `SIGTERM` on | Its program got two | It gets one |
| `busybox sh script`, with a trap | Its program got none | It gets one |
| `restart` of an earlier release that speaks no HTTP | It was refused | It boots |
| By reading: a scheduled call sent to `/users/sign_in` | It counted as done | It fails |
| By reading: an API's client asks for the health path | It got `ok` | It wakes the app, if it has credentials or takes no text |

## What held

- 16 apps got their first writes at a random moment of five changes in a row: no loss, and no answer but 200.
- The home was killed at three moments of a stop-first deploy: no loss.
- With an open WebSocket or event stream, a stop-first restart took 35 s, and every other request got 200.
- npm (nested, `npx`), Yarn 1 and 4, pnpm, cross-env, npm-run-all, tini and a pipe: one signal, and the job's child lived.
- A busybox image with a worker; `~/.config` through a sleep and a restore; emptying `/data`.
- Half upgraded, an old node refuses `.env` values, `--keep-env` and `--overlap` from a new client, and drops nothing silently. Afterwards no file undid an `env set`.

## Left as it is

- A plain `curl` of a page that is the health path gets `ok`: nothing tells it from a monitor.
- A 4xx on the health path passes, and `deploy` now says so.
- Behind tini, a script with a trap and a foreground program passes no signal on, as under Docker.
- Not tried: Sidekiq, a JVM's stop, and apps that serve `/data`.

## The changed tests

`no-start` needs `--overlap` to keep testing the port alone, and `TestVersionsShareNoFiles` covers it with files. `health` and `TestEnvironmentOrder` are as strict as before.
`imageapp` and the example now leave out only the platform's checks, and `probe.js` answers an unknown path instead of exiting. The schedules' test had lost its case of a redirect after the job, which is back.
With each fix taken out, the tests of the home, `.env`, visits, schedules and workers' signals failed.
