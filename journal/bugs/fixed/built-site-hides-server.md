# A built site published the PHP among its assets, or took the place of the server beside it.

Status: fixed. Rank A.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** A Vite project served the source of `public/api/contact.php`, with a password. Another lost the login of its `server.js`.

**Cause.** [Only sites without a builder](source-published-as-site.md) were searched for a server.

**Fix.** A server's file in `public` or `static`, which builders copy, refuses the deploy. A `server.js` or `main` that is a server is started, if there is no start script: at first a mock took a site's place. The whole search would refuse too much here: sources often hold a mock server, which is not published.

**Test.** `TestABuiltSiteIsNotPublishedInAServersPlace`.
