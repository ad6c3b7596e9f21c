# What counts as the app's answer

Topic: The cluster and its front. A deploy needs an HTTP answer, from the front page if its files are new, and the platform's own calls follow redirects within the app.

**Problem.** gunicorn listens before it loads the app, so a release with a missing import replaced a working one. A health path or a cron path behind a redirect was never reached, and passed. With `--health-path /`, visitors got the platform's `ok`.

## What to send without a health path

| Option | Verdict |
|---|---|
| `GET /` | Does the page's work: the example app would count a visit for each deploy |
| `GET` or `HEAD` of an odd path | By reading the project's own test apps: several crash on an unknown path, store it or never answer, and they run today |
| A malformed request | Reaches no handler, but nginx would answer it for a dead app |
| **An unknown method and an odd path** | Chosen. Node and Python's `http.server` refuse it before any handler; gunicorn answers only from a worker that has loaded the app. `GET /` follows if there is no answer |

It was first sent as a bare path. The small C servers of `test/known` act on any path, whatever the method, and would have done their one action before the sleep under test. So the target is a whole URL, which HTTP/1.1 servers must accept.
A Go, Rack or WSGI handler that ignores both method and path still runs once.

That alone proved too weak: [6 of 12 broken releases](../runs/breaking-deploys.md) still replaced a working one, since the server answered for the app, or the answer was a 500. So new files get `GET /`, at the price of one visit for each such deploy.
A 500 or silence there cannot simply fail, as some apps have no front page and run today. So the new release must only do no worse than the current one.
The first try asked the version that serves. Two of our own test apps exit on a path that they lack, so that killed it, and the deploy failed too. Now a throwaway process is asked, and such an app pays three boots. An app that gives 500 as it warms up may be excused wrongly. An app's own 503 passed, as it may be in maintenance; [now it needs `Retry-After`](../bugs/fixed/refusing-release-goes-live.md).

Only a deploy is this strict. Any other boot has no version to fall back on, and a release that passed the old check must still start.

## Redirects

`host/errand` serves both kinds of call, and only ever talks to the app's own port. Neither caller knows the app's domains, and its canonical host may be a CDN's anyway, so another host counts as the app's if the path is kept.
Sending `X-Forwarded-Proto: https` from the start would mend one kind of redirect, and not the final slash or the host.

A health path that leads out of the app passes, as a demand to log in always has; a scheduled call fails. A refusal that redirects to another page cannot be told from a redirect after the job, so [both fail](../bugs/fixed/redirected-call-counts.md).
A 4xx on the health path passes if the current release gives one too: an app that takes only its own domain would else be locked out. `deploy` says so.

## Who gets `ok`

Refusing `--health-path /` would leave `/index.php`. Judging by the answer's type fails too, since Django's `ok` and Rails's `/up` are HTML. Next the request's headers decided, and doubt woke the app. But `curl` of a page and a monitor that is `curl` send the same bytes, so the page still got `ok`.

Now the caller says which it is: only `/.well-known/tidewell/health` gets `ok`. The cost is that monitors must be moved, and wake the app until then. The headers only decide whether a request for the health path puts sleep off, where a wrong guess changes no answer.

## The checks in detail

A deploy also follows redirects within the app: up to nine, to the same host or to the same path on another, with `X-Forwarded-Proto: https` once the app asks for that.

Without a health path, a release waits for any answer but a gateway's error to `PROBE /tidewell-probe`, which no route takes, or else to `GET /`. Other boots wait only for the port.
A later release with new files, or whose answer was a 500, then gets `GET /`. If that gives no answer, 400, 500 or a 503 without `Retry-After`, the current release is booted to compare, and the new one must do no worse.

A first release that was built, or is an image, gets `GET /` too, but [only to tell of a failure](first-deploys.md#a-first-page-that-fails).

A `restart` of a version that fails its check as it runs is checked like any other boot. Every check has `User-Agent: Tidewell health check`.

## Which requests count as checks, and what bars a rollback

Without a health path, a new release must answer `PROBE /tidewell-probe` or `GET /`, and one with new files fails if its front page breaks where the current release's works: it gives no answer, 400, 403, 404, 500, or 503 without `Retry-After`. If the 403 or 404 is meant, name a new `--health-path`. Neither that rule nor a static maintenance page bars a rollback, and a new release takes such a page down unless it crashes.

A request for the health path itself always reaches the app, and wakes it. It counts as a check too, unless it might be a visitor's: the path is `/`, it has a query, `Authorization`, `Cookie`, `Origin`, `Referer` or `Sec-Fetch-Dest`, or its `Accept` names `text/html` or rules out text.
