# A tunnel that is opened while its app moves can fail, with no fault in force

Status: fixed. Rank C.

From [the fleet's run](../../runs/fleet-strict.md#what-fell-short), which a model made.

**How it showed.** One call of 434,468 failed with "this node cannot take the stack now: this node is handing the stack over".

**Cause.** A tunnel first finds the home and wakes its part there, and then goes to that node. If the stack left in between and had no new owner yet, the old home could name none. A request then searches again, but a tunnel passed the refusal on.

**Fix.** A tunnel searches again after any refusal that a request would repeat. That includes a claim that gives way to the standby.

**Test.** `TestATunnelThatAMoveOvertakesFindsTheNewHome`.
