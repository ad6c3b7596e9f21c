import json,sys,collections
r=json.load(open(sys.argv[1]+'.json'))
def path(s,n):
    c=collections.Counter()
    for x in s:
        for a,b in x.get('phases_ms',{}).items(): c[a]+=b/len(s)
    return ' '.join(f'{a}={b:.0f}' for a,b in c.most_common(n))
for se in r['series']:
    n=se['name']; s=sorted(se['samples'],key=lambda x:x['wait_ms']); w=[round(x['wait_ms']) for x in s]; k=len(w)
    miss=sum('miss' in x for x in s); miss=' MISS%d'%miss if miss else ''
    if 'next' in n: print(f'nx {w[k*9//10]}/{w[-1]} >500:{sum(x>500 for x in w)}{miss}',s[-1].get('what','')[:30] if w[-1]>700 else '',end=' '); continue
    cpu=[round(sum(f['values'])/len(f['values'])) for f in r['figures'] if f['name'].startswith(n) and 'CPU' in f['name']]+[0]
    print(f"{n[:4]} n{k} {w[k//2]}/{w[k*9//10]}/{w[-1]} m{sum(w)//k} c{cpu[0]} f{sum(x.get('faults',0) for x in s)//k} {sum(x.get('read_mb',0) for x in s)/k:.0f}M{miss} [{path(s,5)}]",end=' ')
    if len(sys.argv)>2:
        for x in s[-int(sys.argv[2]):]: print('\n ',round(x['wait_ms']),x['at'][17:22],x['what'].split(',')[0][-18:],x.get('faults'),round(x.get('read_mb',0)),path([x],4),end=' ')
print()
