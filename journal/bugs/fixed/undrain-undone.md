# A delayed poll of `drain` undid `drain --undo`.

Status: fixed. Rank C4.

Found by the checker's operator, a model, after a partition. It is known bug 31.

**Cause.** Each poll for progress was also the order to drain.

**Fix.** A poll starts a drain only with the node's present ticket, and each undrain and restart draws another. A `drain` that is overtaken fails, and says that it was undone.

**Cost.** A new call between nodes. Nodes of an earlier release get the old one.

**Test.** `TestAnUndrainOutlastsTheDrainsPolls`.
