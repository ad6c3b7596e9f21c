# A site gave 404 for a folder with an `index.htm`, and sent `.svgz` as an archive.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**Cause.** It knew one name for a folder's page, and took the type of an unknown ending from the first bytes.

**Fix.** `index.htm` follows `index.html`, and will do for a site that `static` names. It is no sign by which a site is detected. A `.svgz` is SVG, with `Content-Encoding: gzip` if it is packed.

**Tests.** `TestOlderNamesOfPagesAndPicturesAreKnown`, and the end of `aSitesFolderIsNotGuessed`, a case of `TestBuilds`.
