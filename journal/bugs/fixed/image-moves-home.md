# A later image could move an app's home, so that it began without its files.

Status: fixed. Rank A.

**Found by** a tester, a model. 3 runs of 3.

**How it showed.** An image with `VOLUME ~/.shop` got `HOME=/data`, and so wrote beside its volume. Its next version had a `~/.npmrc`, and got the image's home. The deploy succeeded, and the orders were out of sight in `/data/.shop`.

**Cause.** The client guessed the home anew from each image, by its dotfiles alone.

**Fix.** The guess is made only while the app can have no files in its home: at the first deploy, or if `/data` is empty, or if the home is read-only. Otherwise the home stays, and `deploy` says so.
An image that sets another `HOME` itself is refused until `-e HOME` says which is meant, since to overrule it would surprise as much as to follow it.

The first guess now also counts a `VOLUME` in the home, folders without a dot (`~/nltk_data`; counting files too gave every image with a `/root/anaconda-ks.cfg` a read-only home), and what `~/.cache` has beside package managers' downloads. The same tester had found those hidden. The working folder does not count, or every `/home/node/app` would get a read-only home.

**A bug of that fix.** It read the home from the current release. After a maintenance page, which is a site and has none, the very same image got `/data`. A second tester, a model, found that. The last release that was no site now counts, also for [linked volumes](image-link-moves-volume.md).

**Tests.** `anImageKeepsItsHomeThroughAMaintenancePage`, `TestAHomeWithTheAppsFilesNeverMovesByItself`, `TestAHomeCountsOnlyIfSomethingIsInstalledThere`.
