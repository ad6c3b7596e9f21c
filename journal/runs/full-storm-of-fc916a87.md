# `full-storm` of `fc916a87` against `3674944e`

Topic: Tests and measurements. The fixes did not slow the wake, and every answer was right. The better tail may be only the host's steal.

Old (`3674944e`) and new ran in turn, old first, three times each, with one seed. None was dropped. Each commit's own `tidelab` drove it, and a run is a new crowd's first two storms.

    make build
    bin/tidelab bench full-storm --floor 0 --wakes 28 --seed 611001 --dir DIR

Hardware: virtual, 32 AMD EPYC cores, 125 GiB, Linux 6.18, one disk for three nodes, nothing else in the machine.

| In ms, runs 1, 2, 3 | Old | New |
|---|---|---|
| 28 wakes: p50 | 297, 196, 144 | 131, 161, 149 |
| p90 | 517, 473, 533 | 339, 341, 340 |
| Slowest | 632, 592, 848 | 413, 456, 405 |
| Late (over 500) | 3 (517, 563, 632), 2 (550, 592), 3 (533, 629, 848) | 0, 0, 0 |
| Misses or wrong answers | 0, 0, 0 | 0, 0, 0 |
| 226 next requests: p50 | 25, 27, 25 | 22, 24, 22 |
| p90 | 97, 101, 127 | 82, 92, 79 |
| p99 (rough) | 223, 208, 261 | 151, 158, 131 |
| Slowest | 388, 332, 394 | 156, 231, 161 |
| A wake: faults on the disk | 526, 553, 544 | 554, 549, 554 |
| Faults over 2 ms | 12.9, 4.79, 4.86 | 3.64, 1.29, 0.93 |
| CPU, with its traffic | 1,222, 1,317, 1,300 | 1,161, 1,387, 1,188 |
| MB read | 145, 139, 141 | 137, 140, 140 |
| Steal in the two storms, s | 0.02+4.70, 1.46+0.79, 4.47+0.02 | 0.03+0.01, 0.55+0.20, 0.03+0.07 |
| Whole run, s | 238, 251, 255 | 237, 254, 236 |
| Its CPU by the host, s | 788, 645, 645 | 640, 683, 654 |
| Disk probe: read MB/s | 3,261, 3,077, 2,808 | 2,602, 2,327, 3,107 |
| Write MB/s | 2,594, 1,924, 1,877 | 1,617, 1,265, 1,884 |

**Reading: no sign of a slowdown, and no gain shown.** The new median p50 (149) lies inside the old range (144 to 297). The new tail is better (0 late of 84 against 8), but every old run had 2.3 to 4.7 s of steal in its storms and no new run over 0.75 s, while faults, bytes and CPU a wake are alike. The host's steal may explain all of it. 84 wakes are too few for a p99.

Every wake, in ms:

- Old 1: 57 62 80 118 123 133 138 154 160 221 244 272 296 297 297 300 322 336 339 368 392 398 422 473 485 517 563 632
- New 1: 60 62 68 68 81 82 91 93 98 106 109 118 128 131 150 155 198 200 215 229 258 258 299 319 331 339 412 413
- Old 2: 63 72 79 92 102 106 124 145 147 164 174 189 194 196 224 231 236 272 318 330 341 349 376 381 387 473 550 592
- New 2: 67 70 71 72 90 109 124 129 133 135 140 144 155 161 224 228 242 256 264 299 306 313 314 323 323 341 361 456
- Old 3: 67 75 76 77 80 86 100 118 120 128 130 136 140 144 193 199 241 243 259 277 304 314 320 421 436 533 629 848
- New 3: 53 63 70 70 84 96 97 101 112 115 125 127 141 149 158 188 212 221 225 236 253 285 289 301 306 340 357 405
