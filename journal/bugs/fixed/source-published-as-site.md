# A server's or a build's source could still be published as a site.

Status: fixed. Rank A.

**Found by** a tester, a model.

**How it showed.** `public/api/config.php` was served as text. A build that wrote to `docs/` had its whole source folder published.

**Cause.** Folders within a site's own were not searched for a server. The top folder was the last choice, whatever the build had written.

**Fix.** All that would be published is searched. A build that writes a front page only in an unexpected folder, up to two deep, is refused with the line to add.

**Test.** `TestAServerDeepInASitesFolderIsNotPublished`, `TestTheSiteIsTheFolderThatWasBuilt`.
