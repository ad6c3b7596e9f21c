# A client's reset goes unnoticed if it sent anything after its request, and keeps the app awake.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** Three long polls were still open to the app after 40 s.

**Cause,** from reading. `watchClient` in `front/proxy/client.go` relies on net/http's background read, which stops at the first extra byte.

**Test.** `proxy/reset_unseen_after_pipelining.py` in `test/known`, expected to fail.
