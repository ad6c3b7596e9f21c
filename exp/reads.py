import sys,collections,json,datetime
r=json.load(open(sys.argv[1]+'.json'))
s=[x for se in r['series'] if 'next' not in se['name'] for x in se['samples'] if se['name'].startswith(sys.argv[2])]
ts=sorted(datetime.datetime.fromisoformat(x['at'][:23].rstrip('Z')+'+00:00').timestamp() for x in s)
starts=[t for i,t in enumerate(ts) if i==0 or i==len(ts)//2]
L=[l.split() for l in open(sys.argv[1]+'.f')]
for t0 in starts:
    c=collections.defaultdict(lambda:[0,0,0,0]); y=collections.Counter()
    for w in L:
        t=int(w[0])/1e6-t0
        if not 0<=t<float(sys.argv[3]): continue
        if w[1]=='IO': k=c[w[3]];k[0]+=1;k[1]+=int(w[4])/2**20;k[2]+=int(w[6])>20000
        if w[1]=='TRY' and w[-1]=='true': y['n']+=1;y['MB']+=int(w[3])
        if w[1]=='F': y['w'+w[7]]+=1; y['rest']+=w[9]!='0'; y['sk']+=w[8]!='0'
    print(' ',*[f'c{k}:{v[0]},{v[1]:.0f}M,{v[2]}' for k,v in sorted(c.items())],*[f'{a}={b}' for a,b in sorted(y.items())])
