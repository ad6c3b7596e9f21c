# A log line of over 16 KiB lost a character where it was split.

Status: fixed. Rank C.

**Found by** a tester, a model: 6 of 50,000 euro signs became U+FFFD.

**Cause.** The split counted bytes.

**Fix.** A character that is only begun goes to the next line.

**Test.** `TestALongLineIsSplitBetweenItsLetters`.
