# A SvelteKit single-page app gave 404 for all but its front page.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** Reloading `/item/7` gave 404.

**Cause.** Each tool had one kind of site, whatever its settings.

**Fix.** SvelteKit's `fallback` and `pages` are read, and Nuxt's `ssr: false`. A `200.html` goes before `index.html` as the fallback. A value that is computed is not seen.

**Test.** `TestASinglePageAppIsKnownByItsSettings`.
