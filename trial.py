"""Prints the waits of each variant in the results of a trial."""
import collections, json, sys

for series in json.load(open(sys.argv[1]))["series"]:
    by = collections.defaultdict(list)
    for sample in series["samples"]:
        for tag in sample.get("tags", []):
            if tag[0] == "v" and len(tag) > 1:
                by[tag].append(sample)
    print(series["name"][-28:], "n miss mean p50 p90 tenth max")
    for tag, samples in sorted(by.items()):
        w = sorted(s["wait_ms"] for s in samples)
        n = len(w)
        tenth = w[n * 9 // 10:]
        figures = [n, sum("miss" in s for s in samples), sum(w) / n, w[n // 2], tenth[0], sum(tenth) / len(tenth), w[-1]]
        phases = []
        if "phases_ms" in samples[0] and len(sys.argv) == 2:
            for name in "held claim app-rebuild-tasks app-rebuild-pages db-rebuild app-timers app-faults".split():
                phases += [name[-6:], round(sum(s.get("phases_ms", {}).get(name, 0) for s in samples) / n)]
        print(tag, *map(round, figures), *phases)
