# A deploy ran the last build's code, or a destroyed app's.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** A Python package came as a source archive, and was changed without a new version, or built with another variable. The deploy succeeded, and the app ran the old code.
After `destroy`, an account's next app of that name got the destroyed one's package in the same way.

**Causes.** All of `XDG_CACHE_HOME` was kept, and pip keeps there the wheels that it has built, by their source's address. Each such tool had been mended when it was noticed. And an account's cache was named by the app's name.

**Fix.** The node keeps only a list of folders: downloads that a sum or a server vouches for, and Go's build cache, whose names cover all inputs but C files outside a package. So it is emptied if `CGO_CFLAGS` or its like is set.
That drops the built wheels of pip, Pipenv, uv and Poetry, Bundler's extensions, what `npx` installed, and whatever an unknown tool has left. It holds for earlier clients too.

A cache is named by the app's ID. A first build comes before that, so it starts with none, and leaves its cache under the digest of the files that it made. Only an app that runs those files takes it over.

**Cost.** Packages without a wheel are compiled at each build. Poetry, which mixes built wheels with its downloads, fetches all anew, and so do tools such as Cypress. A first deploy that failed leaves no cache. Each app's first build after the upgrade has none.

**Tests.** `TestNothingThatWasBuiltFromADownloadIsKept`, `TestACacheIsForOneTokenAndApp`.
