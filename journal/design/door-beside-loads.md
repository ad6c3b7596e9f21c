# The door beside the node's own loads

Topic: Speed under load. An app whose memory a quick disk is loading has no backlog, so its requests are neither held nor refused. Stands: yes.

**Problem.** A storm of apps in four runtimes refused three next requests with no fault: "the disk had no room".
[The door](pacing.md#holding-not-refusing) expects a request to fault on for twice as long as it has. A collection's windows are hundreds of MB, so the app's next requests were held until it answered, and refused after some 3 s.
With three such apps the node counted as full, and held wakes too. But the load that ends those faults was already under way, and a refusal freed nothing. [It could also be starved](one-feed.md), which made the collection that long.

**This is read from the code and shown in the door's model.** Our own storms, of some 2,000 wakes, refused one request, while the shared disk took 10 to 100 ms a read for six seconds. That refusal was right, and stays.

| Option | |
|---|---|
| Let in whoever has been held for the longest time | No refusal, but the wait stays, and a full disk loses its bound |
| Go by when the booked loads will end | Ranges are not booked, and the estimate grows with each pause for a wake |
| **No backlog while the app's feed has reads under way, if streams take under 2 ms a MB and the disk has not stalled** | In the model 3 of 10 requests were refused before, and none now. At 250 MB/s some still are, and none waits 5 s |

Short processors and steal are not blamed on the disk here. The faults so far are also struck from the forecast, since they say nothing of what the load will leave.

**Cost.** The same backlog prices a wake on this node, so one with feeds under way offers wakes to their standbys a little later. That was not measured.

**Test.** `TestNoRequestIsRefusedWhileAQuickDiskLoadsItsApp`.
