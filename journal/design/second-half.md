# How fast a working set is learned, and when its second half comes

Topic: Memory. A page load has the hot file's second half read at once, and no longer behind other wakes' loads. Stands: yes.

**Problem.** A second and third wake with six requests at once still took 300 to 700 faults on the disk. We suspected slow learning, and had each such fault look itself up in the working set.

| The fault's page was | A lone wake | Nine wakes within a second |
|---|---|---|
| In the hot file's second half, which had not come | 10 to 75 | 10 to 760; 218 in the mean of 16 |
| Listed, but too unlikely for the hot file | 0 to 6, and once 49 | 0 to 9 |
| Not listed | 270 to 360; Go 270 to 730 | About as many |

**Learning is not slow on opaque data or text.** Six requests draw 192 fresh records, which take about 270 faults in Node and Python. Go's chain has one more pointer. One wake with a route is enough to list it.

**The second half came too late.** It has the routes that followed an earlier wake's first answer, so a page load needs it nearly always. It was read only after eight or more faults on it, and in the class that makes way for every other wake.

## Options

Drawn for each stack in each storm of nine, on six shared cores and a shared disk. Faults on pages of the hot file, as the mean of a wake:

| The second half is read | Opaque and text | Objects | Real apps |
|---|---|---|---|
| First run, 16 and 8 wakes: as before | 218 | 212 | |
| … in the class of working sets | 66 | 61 | |
| … and always, straight after the first half | 21 | 4 | |
| Second run, 24, 12 and 18 wakes: as before | 100 | 192 | 552 |
| … **in that class if a request waits, and as soon as the tree runs if two do** | 72 | 100 | 84 |

**The waits did not show the gain.** Their means were 251 against 248 ms, 324 against 320 and 497 against 485, in a noise of a factor of three. At a storm's 0.2 to 0.4 ms a fault, the counts are worth 5 to 40 ms, and more for a real app that is paged.
It is kept since [wide surveys](wide-surveys.md) put whole routes in that half, and were measured with it. Reading it straight after the first half had the fewest faults, but takes cores from the rebuild that the request waits for, and 25 MB from wakes that answer one request.

**Cost.** A page load that needs none of it reads it all the same. That was 3 MB a wake in the mean. The test is `TestAPageLoadHasWhatLaterRequestsUsedReadBeforeItFaults`.

## What does not converge

Only a fault teaches. A heap of small objects buys its skeleton after a hundred or so, and an app that is loaded whole has none. Node with 384 MB of objects listed 2,100 pages after two wakes, of the 9,100 that a page load touches, and read 220 to 380 MB in every wake. Redmine listed 4,800 of 45,000.

A survey of a woken process, with its marks cleared after the load, would show the rest. We did not build it. The fresh records of a page load are enough to buy the skeleton again, so only single requests would gain, and the real apps touch 43 to 76% of their pages, so a whole load is right for them.
