import json,sys
r=json.load(open(sys.argv[1]))
for se in r['series']:
    n,v=(se['name'].split('@')+['?'])[:2]; s=sorted(se['samples'],key=lambda x:x['wait_ms']); w=[x['wait_ms'] for x in s]
    miss=sum('miss' in x for x in s)
    if 'next' in n:
        if miss: print(v,'next missed',miss)
        continue
    m=lambda g,*ks:'%.0f'%(sum(x.get('phases_ms',{}).get(k,0) for x in g for k in ks)/len(g))
    ph=lambda g:'/'.join([m(g,'app-rebuild-pages'),m(g,'app-faults'),m(g,'db-rebuild-pages'),m(g,'db-faults'),m(g,'cache-faults')])
    fig=lambda k:[round(sum(f['values'])/len(f['values'])) for f in r['figures'] if f['name'].startswith(n) and f['name'].endswith('@'+v) and k in f['name']][:1]
    print(n[:5],v,'%.0f %.0f %.0f'%(w[len(w)//2],w[len(w)*9//10],w[-1]),'cpu',*fig('CPU'),'f%.0f'%(sum(x.get('faults',0) for x in s)/len(s)),'%.0fMB'%(sum(x.get('read_mb',0) for x in s)/len(s)),ph(s),'tail',ph(s[len(s)*9//10:]),'MISS%d'%miss if miss else '')
    if len(sys.argv)>2:
        for x in s[-3:]: print('   %.0f'%x['wait_ms'],''.join(t.replace(' ','').replace('heap','')[:5] for t in x['tags'] if 'hot' not in t),x.get('faults'),ph([x]))
