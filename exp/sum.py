import json, os, re, sys
folder, scenario = sys.argv[1:3]
for i, variant in enumerate(sys.argv[3:]):
    log = open(f'{folder}/{i}.log').read()
    try:
        series = {s['name']: s['samples'] for s in json.load(open(f'{folder}/{i}.json'))['series']}
        def tell(samples):
            w = sorted(s['wait_ms'] for s in samples)
            return 'n%d p50 %d mean %d p90 %d max %d late %d miss %d' % (len(w), w[len(w) // 2], sum(w) / len(w), w[len(w) * 9 // 10], w[-1], sum(x > 500 for x in w), sum('miss' in s for s in samples))
        find = lambda pattern: ' '.join(re.findall(pattern, log)[-1:])
        path = re.sub(r'([a-z]{2})[a-z]*(-f)?[a-z]* ', r'\1\2', find(r'slowest 100%, +\d+ ms: (.*)'))
        starts = [l.split() for l in open(f'{folder}/{i}.trial') if ' S ' in l] if os.path.exists(f'{folder}/{i}.trial') else []
        capped = sum(l[-2] == 'true' for l in starts) / max(len(starts), 1)
        print(variant, tell(series[scenario]), '| next', tell(series[scenario + ': next requests']), '|', path, '| faults', find(r'disk (\d+) worst'),
              'cpu', find(r"nodes' (\d+) ms"), 'MB', find(r'read ([\d.]+) MB, res'), 'capped %.1f' % capped, 'steal', find(r'storm: steal ([\d.]+)'))
    except Exception as e:
        print(variant, 'failed', e, log[-150:])
