# An app that insists on HTTPS never ran its scheduled jobs

Status: fixed. Rank C8.

**Found by** the tester of everyday verbs, a model, by reading. `5369cf9` has it too.

**How it showed.** In a unit test, the app answered the call with a redirect to HTTPS, as Rails does in production, and the node counted that as a success.

**Cause.** A scheduled call has no `X-Forwarded-Proto`, and follows no redirect.

**Fix.** A redirect to the same path over HTTPS shows that the job has not run. The call then comes once more, with `X-Forwarded-Proto: https`. It crosses no network either way.

**Not chosen.** To send the header always would change the links that jobs build on a cluster with no HTTPS.

**Test.** `TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer`.

The test of the second try is now `TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer`.
