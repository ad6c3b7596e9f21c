# Earlier figures

Measurements that the manual held until the code under them changed. Each names the commit that recorded it, and its command still runs.

## The proxy in overload

As of `8d02a7c`. Everything is on 4 vCPUs (AMD EPYC), so that the processors run out. These are medians of three runs, and count only the app's answers.

    APPS=node LOADS="64:/ 8000:/" taskset -c 0-3 scripts/bench-proxy 8 3
    APPS=node LOADS=1:/large taskset -c 0-3 scripts/bench-proxy 2 3

| Load on the Node app | nginx | Through the home | Through another node |
|---|---|---|---|
| 64 connections | 25,100 requests/s | 25,100 (20,900 to 25,200) | 16,400 (13,000 to 16,400) |
| 8,000 connections | 25,500 requests/s | 18,900 (18,200 to 19,600) | 10,700 (9,800 to 12,100) |
| … p99, refusals included | 2.6 s | 0.84 s | 0.93 s |
| … refused | None | 3,500 a second | 5,200 a second |
| One 64 MiB download at a time | 1.85 GiB/s | 1.91 GiB/s | 0.73 GiB/s |

A refusal takes processor time too, so the answers fall as the overload grows.
