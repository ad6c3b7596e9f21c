# After a static maintenance page, an app's next deploy had lost its `--persist`.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**How it showed.** The app's uploads gave 404, and its folders were read-only or missing. The files stayed on the volume, and the page's deploy had said so.

**Cause.** A deploy takes the lists from the current release, and a site's were emptied.

**Fix.** A site's release carries the lists of the one before, also after a rollback, and mounts none. Searching earlier releases would fail after ten changes to the page, so it is done only for a page that an earlier node deployed.

**Cost.** A home of an earlier release may refuse `run` on such a site, and empties the lists at its next change.

**Test.** `anAppOutlastsItsMaintenancePage`, a case of `TestBuilds`.
