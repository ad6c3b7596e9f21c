# Holding a burst of next requests for 2 s

Topic: Speed under load. On a slow, full disk, a longer hold spares most refusals in a model, but real runs showed no gain. Stands: no.

**Problem.** `slow-disk` [refused next requests in most runs](one-core-for-a-chain.md#as-built). In the one that we read, all 81 were one stack's, and began when a hold at [the door](pacing.md#holding-not-refusing) reached 1 s. Most were then refused at once, as all are for a second after that.
We had thought that the short hold frees the disk for those inside. But a request that is held takes nothing from the disk. The short hold only keeps a late, heavy request within 5 s.

## The options

In the door's model, 16 awake stacks share a disk of 3,000 reads a second. A request takes 80 reads, and one in 100 takes 2,100. Each cell is ten seeds: the refusals, and the slowest answer in seconds. `22828557` has the model and the second option.

| Requests, a seed | 1 s, as before | Always 2 s | 2 s unless those held need over 2 s of the disk | **… over 1 s** |
|---|---|---|---|---|
| 45 in 1 s | 3; 2.3 | 0; 2.3 | 0; 2.3 | 0; 2.3 |
| 60 | 40; 2.4 | 4; 3.0 | 4; 3.0 | 4; 3.0 |
| 90 | 260; 2.4 | 81; 3.5 | 81; 3.5 | 81; 3.5 |
| 120 | 578; 2.8 | 392; 2.8 | 392; 2.8 | 393; 2.8 |
| 300 in 5 s | 1,346; 3.2 | 1,258; 4.0 | 1,262; 4.0 | 1,249; 3.2 |
| 1,500 | 13,228; 3.2 | 12,981; **4.9** | 12,965; 4.4 | 12,985; 3.3 |

The last has the whole gain in a burst, and keeps a flood's answers well within 5 s. A disk that crawls makes any queue a flood, so the refusals that move a stack off it come no later.
In a burst they come a second later, and a request that would have been refused is answered late.

## On real nodes

    tidelab bench slow-disk --stacks 3 --heap-mb 256 --db-mb 16 --cache-mb 8 --idle 0s --rest 200ms --hot-wakes 16 --wakes 38 --train 0 --window 2s --follow 2s --rate 12 --floor 0 --seed SEED

That is three times the usual traffic: one run with the usual, and 512 MB, refused nothing. The two took turns on four cores of a machine with a load of about 150. A run has about 900 next requests, and no wake was refused.

| Seed | Before: refused; slowest answer, ms | Most steal in a storm, s | Now | Steal |
|---|---|---|---|---|
| 5202, with 384 MB | 81, and 94 in a second run | 41, 5 | 0; 3,543 | 29 |
| 5203 | 0; 2,767 | 8 | 0; 1,596 | 20 |
| 5204 | 0; 2,586 | 2 | **20** | 0.4 |
| 5205 | 0; 3,270 | 2 | **37** | 15 |
| 5206 | 0; 743 | 0 | 0; 1,515 | 0.1 |

**So these runs show no gain, and `slow-disk` still refuses.** Those of seed 5204 came after 1 s, so the door took them for a flood, and the earlier rule would have refused them too. A model alone does not justify slower answers, so the rule was taken out again. `b0c7b1a4` has it, with its test.

**Left.** A quiet machine should judge it. The forecast takes each held request to cost what the stack's last ones did, though they grow cheaper as its pages come in.
