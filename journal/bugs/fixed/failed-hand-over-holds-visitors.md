# An app that could not start after a hand-over held each visitor for two minutes, with no end.

Status: fixed. Rank C.

**Found by** a tester, a model, in four runs of four. It removed a library that an app had mapped, and restarted the app's home under traffic. Every visitor, new ones too, waited 124 s for a 504.

**Cause.** A planned step refuses nobody, so the proxy holds requests while a replica says that it is handing the stack over. The new home said so until the app had answered once, which this one never did.

**Fix.** It stops saying so once the app's start has failed, unless the node was only too busy for it. The tester's script then got eight 503s of eight, each after 4.5 s.

**Cost.** An app whose first start fails and whose second would succeed now refuses those who have waited 4.5 s. One that hangs in its boot is held for the boot's 60 s.

**Test.** `TestAnAppThatFailsAfterAHandOverIsRefusedInTime`, in `make test-long`, failed without the fix.
