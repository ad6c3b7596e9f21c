# Planned steps that met changed each other's saves.

Status: fixed. Rank C.

**Found by** a model that reviewed the design.

**How it would show.** A second hand-over cancelled the first, and the two copied to different nodes. A drain that met a waiting renewal took over its clean stop, so requests were held for a whole save and a boot.
A `move` that was refused had already changed the preferred standby, and the deadline of held requests.

**Cause.** An order had one bit for a stop. The parts to spare, the leave to drop keys and a move's target lay in fields that one caller set and any save read.

**Fix.** They are fields of `life.Order`, and a save or a draft gets those of the orders that it is for. A hand-over is refused while another is under way, unless that is only a move.
A stack that is leaving is not stopped for a renewal, which its next home does instead.

**Cost.** A drain that meets a short disk's hand-over is tried again after it. Whether a save is for a reboot is still the node's state, and not the order's.

**Tests.** `TestASecondHandOverLeavesTheFirstAlone`, `TestADrainTakesThePlaceOfAMove`, `TestAStackThatLeavesIsNotStoppedForARenewal` and `TestASaveHasTheOptionsOfItsOwnOrders`.
