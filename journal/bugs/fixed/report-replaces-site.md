# A site in `public` whose build also wrote `out/index.html` had `out` published.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**Cause.** The page that a build writes was taken for the site's. But with an unknown tool, a template and its site look just like a site and a report about it.

**Fix.** If the two pages differ, the build fails with the line that names the folder. That is a step of the plan, so nodes of earlier releases do it too. At first it advised `public`, with which a tester, a model, published a bare template. It now names both.

Beside it, `--build` came after the step that names a SvelteKit site's fallback page, which then found no pages. It now comes before.

**Tests.** `aSitesFolderIsNotGuessed`, a case of `TestBuilds`, and `TestABuildCommandComesBeforeTheStepThatNeedsItsPages`.
