# A survey lost the touched pages that one of its rounds had no room to narrow down.

Status: fixed. Rank C.

Found by a developer, a model, when a new test listed 5,700 of the 12,000 pages that it had touched.

**How it showed.** A first wake faulted on pages that requests had touched before the sleep. It took over about 3,000 scattered pages in one large mapping. No answer was wrong.

**Cause.** A round makes at most 24,000 cuts. What lay beyond the last cut was counted as one piece, which matched none of the open ones, and so all of those were dropped.

**Fix.** They stay open for the next round.

**Test.** `TestASurveyInALullListsWhatManyRoutesTouchedBehindTheWake`.
