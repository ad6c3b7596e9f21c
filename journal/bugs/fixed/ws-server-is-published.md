# A site published a `ws` server that lay in `public`.

Status: fixed. Rank A.

**Found by** a tester, a model, as a lead.

**Cause.** [The earlier fix](express-script-is-published.md) knew only two spellings of that server, since scripts for browsers load `ws` as a client.

**Fix.** A script that takes `Server` or `WebSocketServer` from that module, under whatever name it has bound it to, has the deploy refused with the line that publishes it. A client still passes.
A second tester showed five more spellings, such as `await import`, the TypeScript compiler's and `new http.Server`, and they are refused too. The script is searched, not run, so one that computes those names would pass.

**Test.** `TestAServersScriptAmongThePagesIsNotPublished`.
