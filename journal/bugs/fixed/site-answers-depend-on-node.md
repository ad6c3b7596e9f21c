# A site's types and 404s depended on the state of its node.

Status: fixed. Rank B.

Found by a tester of builds, a model.

**How it showed.** A video was served as audio. A node short of descriptors gave 404 for a page that it had.

**Cause.** Types came from the machine's tables, and any error counted as a missing file.

**Fix.** The types are a table in the program. Other errors give 503, and a download holds one descriptor fewer.

**Cost.** An extension that is not in the table gets its type from the content.

**Test.** `TestTypesAreTheSameOnEveryNode`, `TestAShortageIsNoMissingPage`.
