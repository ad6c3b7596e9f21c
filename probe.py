import sys, json, collections, statistics as st
d, page = sys.argv[1], sys.argv[2]
ev = sorted((int(t), p, a, s) for t, p, a, s in (l.split()[:4] for l in open(d + '/probe') if len(l.split()) >= 4))
first = min(t for t, p, a, s in ev if s == 'PREPARE')
mode, cur, holds = {}, {}, []
for t, p, a, s in ev:
    if a == '-': mode[p] = s; continue
    s = s.replace('sleep.', '').lower()
    if s == '=saving' and p in mode and a not in cur: cur[a] = (mode[p], a, t, p, {})
    elif a in cur:
        cur[a][4].setdefault(s + ('' if p == cur[a][3] else '*'), t - cur[a][2])
        if s == 'up.app':
            h = cur.pop(a)
            if 'busy' in a or 'awake' in a: holds.append((t - h[2],) + h)
keys = 'freezing frozen flushed busy saved.db saved.cache saved.app keys saved sealed draft.completed =asleep =copying =away =claiming =claiming* =serving =serving* up.db up.db* up.cache up.cache* up.app up.app*'.split()
rep = json.load(open(d + '/out.json')); out = []
if page == 'holds':
    for m in 'PREPARE', 'STOP':
        hs = sorted((h for h in holds if h[1] == m), key=lambda h: -h[0]); out.append(f'{m} {[h[0] for h in hs]}')
        out.append('median/max ' + ' '.join(f'{k}:{st.median(v):.0f}/{max(v)}' for k in keys if (v := [h[5][k] for h in hs if k in h[5]])))
elif page == 'worst':
    for m in 'PREPARE', 'STOP':
        for h in sorted((h for h in holds if h[1] == m), key=lambda h: -h[0])[:4]: out.append(f'{m[0]} {h[2]} @{(h[3]-first)/1000:.1f} ' + ' '.join(f'{k}:{v}' for k, v in h[5].items() if k in keys and k not in ('freezing', 'flushed', 'saved')))
else:
    import datetime
    at = lambda s: datetime.datetime.fromisoformat(s['at'][:23].rstrip('Z') + '+00:00').timestamp() - first / 1000
    if page == 'awake': out.append(' '.join(f'{s[0]}@{(t-first)/1000:.1f}' for t, p, a, s in ev if a == '-'))
    for series in rep['series']:
        if not series['name'].startswith('rolling') or ('awake' in series['name']) != (page != 'wakes'): continue
        slow = [s for s in series['samples'] if s.get('at') and (s['wait_ms'] > 500 or s.get('miss'))]
        c = collections.defaultdict(list)
        for s in slow: c[int(at(s)) // 2 * 2].append(s['wait_ms'])
        if page != 'traces': out.append(series['name'] + ' ' + ' '.join(f'{k}:{len(v)}x{max(v):.0f}' for k, v in sorted(c.items())))
        if page == 'awake' or page == 'wakes' and series['name'] != 'rolling': continue
        seen = set()
        for s in sorted(slow, key=lambda s: -s['wait_ms']):
            k = (s.get('what', '').split()[0], int(at(s)) // 6)
            if k not in seen and len(seen) < 6: seen.add(k); out.append(f"{at(s):.1f} {k[0]} {s['wait_ms']:.0f} {s.get('miss','')} {''.join(s.get('traces', [])[:1])}"[:290])
    if page == 'awake': out.append(' '.join(f'{s[5:]}:{a}@{(t-first)/1000:.0f}' for t, p, a, s in ev if s == 'RENEWSTOP'))
print('\n'.join(out)[:1950])
