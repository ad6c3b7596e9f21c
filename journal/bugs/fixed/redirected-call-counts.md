# A scheduled call that was sent away to a page that is no login counted as done.

Status: fixed. Rank B.

**Found by** reading, and shown by a tester, a model.

**How it showed.** An app redirected callers without a session to its front page. The job never ran, and its result was `200 OK at "/"`.

**Cause.** The node guessed from the last page's path, query and form whether it was a login, and took anything else for success.

**Fix.** The guess is gone. Only an answer at the call's own path and query counts; a final slash or a two-letter language may have been added.
The first fix took any prefix, none for `/`, and any query. A tester showed that `/login/%2Fcron%2Fdaily` and `?action=login` then passed, and that `/` failed at `/en`.

**Cost.** A job that redirects once it is done is reported as failed, with a text that says that the node cannot tell. No call is repeated.

**Tests.** `TestOnlyASlashOrALanguageLeavesATargetTheSame` and `TestACallThatIsSentAwayToTheFrontPageHasFailed`. In `TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer` the redirect to `/done` now fails.
