# A page that Next.js had refreshed went back to that of build time at each boot.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** After `revalidatePath` and `restart`, a shop showed its old price for good.

**Cause.** Next.js stores such pages in `.next/server`, which is read-only, so they lived only in memory.

**Fix.** The file that each Node server loads leads those reads and writes to `/data/.next-pages`, in a folder for the build. A scratch folder would be emptied too. A persisted one would keep the old code, which lies among the pages. A link to the volume would break Node's search for packages. A first try led only `app/` and `pages/` there, and passed our stand-in but not Next.js 15.5, which keeps them in another folder. [Other folders than `.next`](next-page-goes-back-elsewhere.md) came later.

**Cost.** The pages count against the app's disk. No new one is stored once less than a tenth of it is free.

**Test.** `aRefreshedPageLastsAsLongAsItsBuild`, a case of `TestBuilds`.
