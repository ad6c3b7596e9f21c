# A site published the server that its build had bundled.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** The build was `vite build && esbuild server/index.ts --outfile=dist/server.cjs`, with no `start` script. The app became a site, and `GET /server.cjs` gave the server's code.

**Cause.** A known builder among the packages was taken to mean that it alone fills its folder.

**Fix.** The build's script is followed through the other scripts that it runs. It must be the builder, once, beside commands that only check or remove. Anything else asks for a `Procfile` or for `static`, as does a setting that builds for a server or keeps the folder. A second tester showed that the file which `--config` names must be read for that too.
webpack, Parcel and Eleventy do not empty their folder, so scripts that were uploaded in it are left out if git ignores it, and otherwise asked about. Naming the folder now answers every doubt: two earlier questions came although it was named.

**Cost.** A site whose build also copies a page or writes a sitemap needs `static = "dist"` once. A plugin that writes a server, or a setting in a file that another imports, is still not seen.

**Tests.** `TestAFolderIsPublishedOnlyIfItsBuilderAloneMakesIt`, `TestNamingTheFolderAnswersEveryDoubt`.
