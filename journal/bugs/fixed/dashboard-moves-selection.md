# The dashboard lost or moved a selection in the log when lines that had come together scrolled away

Status: fixed. Rank C.

**Found by** a developer, a model, when `TestDashboardKeepsTheReadersPlace` failed once on a busy machine. `5369cf9` has the same code.

**Cause.** A line was known by its time, and lines that the node reads at once share one. When the first of them left the view, the page kept its first elements, gave them the later texts, and removed the last.
On an idle machine the node read the test's lines one by one, so each had its own time.

**Fix.** The key also has the line's place, counted from the last of its time.

**Test.** The same one. Its app now says all its lines in one write, and without the fix it fails for certain.
