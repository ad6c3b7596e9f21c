# A redeploy ran old packages, or published an uploaded folder.

Status: fixed. Rank B.

Found by a tester of builds, a model.

**How it showed.** A changed pin or patch had no effect, generated files went missing, and every second build failed after `npm prune`. An old `dist` was published in place of a new `build`.

**Cause.** Installed packages were kept under a digest of the files that an install was thought to read. The first folder with an `index.html` was the site.

**Fix.** Every build installs anew, from kept downloads. A better digest was not tried: an install runs scripts that may read or write anything. A front page that the build wrote goes before one that was uploaded.

**Cost.** Each redeploy takes an install, with any compiling that it does. That was not measured.

**Test.** `TestOnlyCachesPassToTheNextBuild`, `TestTheSiteIsTheFolderThatWasBuilt`, `TestBuilds`.
