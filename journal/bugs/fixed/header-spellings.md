# A client could forge the platform's headers by writing them with dots

Status: fixed. Rank B4.

**Found by** the proxy tester, a model: `proxy/dotted_headers.py`.

**How it showed.** Under `php -S`, a client's `Tidewell.Schedule` and `X.Real.Ip` were read as `HTTP_TIDEWELL_SCHEDULE` and `HTTP_X_REAL_IP` in 40 of 40 requests.

**Cause.** The filter knew that CGI-style servers read `_` as `-`. They do the same with `.`, and some with all punctuation.

**Fix.** `asAppsRead` maps every character that is no letter or digit, for headers and trailers. The same hole was open behind a trusted proxy, which overwrites
`X-Real-Ip` and passes `X_Real_Ip` on: only the plain spelling is now believed.

**Also found here,** by reading: each field was searched for in the whole `Connection` header, so one response header of 1 MiB from an app could take a processor
for minutes. The names are now put in a set once.

**Cost.** None measured.

**Tests.** `TestNoSpellingOfThePlatformsHeadersPasses`, `TestAHugeConnectionHeaderIsReadOnce`.
