# A client's reset went unseen if it had sent more, and its request kept the stack awake

Status: fixed. Rank C9.

**Found by** the proxy tester, a model: `proxy/reset_unseen_after_pipelining.py`.

**How it showed.** Three long polls were open at the app 40 s after their clients had reset.

**Cause.** The proxy looked at a socket only once net/http ended the request, and net/http stops reading at the first extra byte. It does not read while an upload waits for the app either.

**Fix.** The socket of each HTTP/1 request that is over a second old is looked at once a second, on the entry and, for uploads, on the home (`pollSocket`).

**Cost.** A timer for each request, and a system call a second for a long one.

**Test.** `TestAResetIsSeenBehindBytesThatAreUnread`.
