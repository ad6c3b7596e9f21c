# The default list of Python's versions had gone, and only the first page of Ruby's was read.

Status: fixed. Rank C.

**Found by** a model that compared the code with the publishers' repositories.

**How it showed.** By reading: without `--runtime-source`, every Python but the node's own would be refused, and so would Rubies outside the 100 newest releases.

**Cause.** The first list was a file within uv's source, which moved. The second comes in pages.

**Fix.** Python comes from the list that its publisher keeps for that purpose, with a numbered format, in astral-sh/versions. Ruby's pages are read to the end. The reader for Python was run on a stored copy of that list, of 2026-12-17. Neither live address could be reached.

**Cost.** A source that never answers holds a build for a minute, not 20 s.

**Test.** `TestEachMakersListIsRead`.
