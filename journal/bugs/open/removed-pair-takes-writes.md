# Two removed nodes that still run, cut off together, acknowledge writes that are then lost.

Status: open. Rank A.

Found by the developers and a tester, all models.

**How it shows.** After `remove` and `recover`, or `destroy --lost`, the two go on serving their own clients, [even by a domain that has moved](../fixed/hint-reaches-old-app.md).

**Cause.** They are a quorum, and no word of the removal reaches them.

**No fix within the promises.** They see exactly what they would if the third node had died, and then they must serve. A lease from a majority of all nodes would help only clusters of five or more, rest on clocks, and stop every stack on the small side of a partition. That was not attempted.

**Test.** `TestTwoNodesThatWereGivenUpTakeNoWrite`, an expected failure.
