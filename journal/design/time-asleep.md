# Time asleep counts

Topic: Saving and waking processes. The monotonic clock counts a sleep; children resume first, and the first request waits for the timers that fell due. Stands: yes.

## The problem

The monotonic clock [skipped a sleep](noticing.md), as on a suspended laptop. Three trials by a tester, a model, showed the price: a 5 s token was good after 15 s, nginx with `timer_resolution` served a link 8 s after
its end, and uvicorn dated an answer 15 s back. The first needs the clock to move. The other two keep the time in a variable, and need their timer to run before the request.
