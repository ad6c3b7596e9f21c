# A Next.js redeploy made its pages from the data of an earlier build.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**How it showed.** With Next.js 15, built outside a node with only `.next/cache` kept, a page that read a file through `unstable_cache` kept the old text. Without `fetch-cache` it had the new one.

**Cause.** `.next/cache` passes from build to build for the compiler's sake, and also holds the answers to cached calls.

**Fix.** A build begins by removing `.next/cache/fetch-cache`. The compiler's caches stay.

**Cost.** Each build fetches its data again.

**Test.** `TestNoCacheIsUsedThatMissesAnInput`.
