# A site lost the files that it linked to from beside its folder.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** With `public/assets` as a link to `../assets`, the deploy succeeded and the assets gave 404.

**Cause.** The site's folder was cut out of the app's, and no link was looked at.

**Fix.** The node first puts in what such links lead to. A link to nothing, to a hidden file or to a folder above itself is left out, and named.

**Cost.** With such a link, all of the app's folder is uploaded.

**Test.** `aSiteHasAllItsFiles`, a case of `TestBuilds`.
