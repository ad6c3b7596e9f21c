import sys,json,collections,datetime,statistics as st
r=json.load(open(sys.argv[2]))
L=[l.split() for l in open(sys.argv[1]) if ' V ' in l and '/app ' in l]
ts=lambda x: datetime.datetime.fromisoformat(x['at'][:26]+'+00:00').timestamp()
G=collections.defaultdict(list)
for x in [x for s in r['series'] if s['name']==sys.argv[3] for x in s['samples']]:
    s=ts(x); name=x['what'].split(',')[0]
    v=[l[5] for l in L if s<=int(l[0])/1e6<s+x['wait_ms']/1000 and l[3].startswith(name)]
    if v: G[x['tags'][0],v[0]].append(x)
for k in sorted(G):
    g=G[k]; m=lambda f: round(st.median(map(f,g)))
    print(*k,'n',len(g),'wait',m(lambda x:x['wait_ms']),'mean',round(st.mean(x['wait_ms'] for x in g)),'faults',m(lambda x:x['faults']),'MB',m(lambda x:x['read_mb']),'meanMB',round(st.mean(x['read_mb'] for x in g)),'p90',round(sorted(x['wait_ms'] for x in g)[len(g)*9//10]),'max',round(max(x['wait_ms'] for x in g)))
