# Deploys that overlap, and a site between two servers

Topic: The cluster and its front. The deploy that began last stays, and a maintenance page sets no bar for the server that it stood in for.

## The older deploy won

A tester (a model) sent two deploys through different nodes. The earlier one built for 6 s longer, both exited with 0, and the earlier code stayed live.

| Option | Why not |
|---|---|
| A deploy names the version that it saw, and any other refuses it | When two commits are pushed in a row and end in order, the newer is refused, and the older stays. So is a deploy beside an `env set` |
| A ticket from the stack's log at the start | A write and a claim for each deploy, before there is an app |
| The client's clock | Two laptops disagree |
| **The client sends how long ago it began** | Chosen |

The home turns that age into a time on its own clock, and stores it in the release that the deploy or a rollback makes. Settings carry it on. A deploy that began before the current release's time is refused. Clocks matter only if the home changes between two deploys that overlap, and a stored time that lies ahead is ignored, so a wrong clock bars nothing.
The age is a query parameter, since earlier nodes refuse a field that they do not know. Until a stack is at level 7 the deploy that ends last stays, as before.

## A maintenance page barred the way back

A candidate that fails a page is compared with the current release, and a site was taken to serve every page. So an app whose health path gives 404, which the manual accepts, could not replace a site that gave 404 there too: the rollback failed after 60 s, in 3 runs of 3. The same held for an API whose front page gives 400.

- Comparing with no site at all would let a server that turns every visitor away replace a live site.
- Booting the last server for comparison is exact, but runs old code on a database that the owner may have migrated behind that very page.
- The first fix let a 404 at a health path pass, and the very files of the last server. A tester (a model) found that a fresh checkout of the same commit has other file times, and that the new rule on 403 barred a rollback to a release with an access check.
- **Chosen:** after a site, files that have been live pass, and other files need only not crash if the app has had a server. Files that have been live may also answer 403.

**Tests.** `TestDeploysThatMeetOtherVerbs` in `test/e2e`, and `TestAClockThatWasAheadBarsNoDeploy`.
