# A third copy of the images for a first wake

Topic: Speed under load. A whole third copy from a boot until the next seal gives a first wake one more host to choose from.

**The question,** written before the run: how often are both holders of a first wake short of processors while the third replica is not, and what does the third copy then gain? One machine has one host, so only separate ones can tell.
Eighteen machines give 90 first wakes for each renewal, and enough different hosts that some are busy.
