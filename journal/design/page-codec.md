# The page codec

Topic: Memory. Working sets are packed word by word. Stands: yes.

**Problem.** In a profile of `c14f7b6`, S2 took 16 ms of a wake and 39 of a sleep, and as much again on the standby. A heap is words: zeros,
small numbers and addresses. S2 looks for runs of bytes, finds short ones, and mispredicts a branch for each.

**Method.** The working sets of real images, on one core of a busy 32-core VM (AMD EPYC), best of three passes by the thread's own CPU time.
The codecs alternated on each file. Times doubled whenever the core's other thread was busy, so compare along a row.
Each cell is the ratio, then µs a page to pack and to unpack. S2 worked on 512 KB, as it did in the product; the others on single pages.

| Working set | Pages | S2 | Words | Words, and S2 for what they leave |
|---|---|---|---|---|
| Redmine | 89,502 | 3.17, 7.4, 3.3 | 2.94, 2.3, 0.7 | 2.98, 2.3, 0.7 |
| Gitea | 33,787 | 3.33, 4.7, 2.1 | 2.76, 2.2, 0.6 | 2.88, 2.5, 0.7 |
| PostgreSQL under Redmine | 7,046 | 5.23, 4.4, 2.1 | 3.98, 2.2, 0.5 | 4.27, 2.5, 0.6 |
| Redis | 398 | 6.76, 2.3, 1.4 | 6.86, 2.0, 0.4 | 6.90, 2.0, 0.4 |
| The reference app | 2,416 | 1.99, 5.2, 2.4 | 1.91, 2.2, 0.5 | 1.92, 2.6, 0.5 |
| `java-objects` | 8,553 | 2.88, 6.5, 3.1 | 2.58, 2.5, 0.8 | 2.59, 2.4, 0.8 |
| `python-objects`, on a busy core | 3,122 | 3.10, 10.1, 4.4 | 2.90, 4.3, 1.4 | 2.92, 4.3, 1.5 |
| `node-text` | 7,763 | 2.74, 8.0, 3.3 | 1.42, 2.4, 0.5 | 2.12, 7.7, 2.1 |
| `go-text` | 1,597 | 3.23, 6.3, 2.7 | 1.49, 2.3, 0.3 | 2.34, 7.6, 2.0 |
| `ruby-text` | 3,182 | 2.68, 7.3, 3.5 | 1.97, 2.7, 0.6 | 2.36, 4.6, 1.3 |

## The first design lost on real apps

It XORed each word with the one a stride before it, chose the stride for each page, and dropped the zero bytes (commit 93dc7cd). A prototype had matched S2's ratio on the
reference apps, whose hot pages are a third random. We expected that to hold. On Redmine it gave 2.13 and on Gitea 2.24: half as many bytes again as S2, on the apps
that read the most. Their pages mix kinds of object, so no one stride fits. Other formats were then sized without building them:

| Format | Redmine | Gitea | PostgreSQL |
|---|---|---|---|
| One stride a page (built) | 2.13 | 2.24 | 2.96 |
| The same, with a bit for each word in place of each line | 2.22 | 2.34 | 3.11 |
| A stride for each 64 bytes | 2.54 | 2.52 | 3.39 |
| Three partners to choose from for each word | 2.67 | 2.61 | 3.68 |
| S2, page by page | 2.57 | 2.92 | 3.99 |
| Any earlier word that is the same or near, found by one hash | 2.74 | 2.62 | 3.73 |
| The same with two hashes (shipped) | 2.94 | 2.76 | 3.93 |
| … where near means five equal bytes, not six | 2.90 | 2.70 | 3.79 |
| … looking back 512 words, not 256 | 2.97 | 2.79 | 3.97 |

The shipped format names the earlier word by its distance, so only the packer hashes, and unpacking is a table look-up and a shuffle for each word.
It unpacks in 0.53 µs against the stride codec's 0.44, and packs in 2.1 against 0.9 (`go test -bench . ./internal/engine/image/codec`). A sleep now packs only what changed, so the packer matters less.

## Text

Words leave a page of text as it is. S2 saves about 1,800 bytes of it, for 3 µs more at each wake and 8 more once. That is 7 µs of a 250 MB/s disk and under 1 µs of a fast one.
So the choice is made for each page, when it is packed: S2 is tried on what the words leave if the node's disk is slower than 350 MB/s, by `pace`'s estimate.
A page keeps its form on the standby, and until it changes.

## Safety

The assembly reads and writes only fixed arrays in the `Codec`, which are sized for the worst that any tags and tokens can say. So it checks nothing, and lengths are compared afterwards.
The checksum is that of the unpacked page, so it covers a fault in the codec too. A processor without SSSE3 packs nothing by words.
