# A site published an Express script that lay in `public`.

Status: fixed. Rank A.

**Found by** a tester, a model, as a lead.

**Cause.** Every script there counted as the browser's, since libraries such as pdf.js name Node's `http` too.

**Fix.** A script there that loads a server's framework, or makes a server, has the deploy refused with the line that publishes it. One that only names `http` or `ws` still passes; [more `ws` servers](ws-server-is-published.md) were told later.

**Test.** `TestAServersScriptAmongThePagesIsNotPublished`.
