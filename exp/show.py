import json,sys,glob,collections,datetime
r=json.load(open(sys.argv[1]+'.json'))
by={x['name']:x['samples'] for x in r['series']}
s=sorted(by[r['headline']],key=lambda x:-x['wait_ms'])
nx=sorted([x for k,v in by.items() if 'next' in k for x in v],key=lambda x:-x['wait_ms'])
W=collections.defaultdict(list)
for f in glob.glob(sys.argv[1]+'.f.*'):
    for l in open(f):
        w=l.replace('{','').split()
        if len(w)>11: W[int(w[0])].append((*map(int,w[2:7]),w[7]=='true',int(w[8]),float(w[9]),float(w[10]),int(w[1])))
t=[int(x['wait_ms']) for x in s];n=len(t)
fig=[int(sum(f['values'])/len(f['values'])) for f in r['figures'] if any(k in f['name'] for k in('CPU','read','resident'))][:4]
print('p50',t[n//2],'top',t[:5],'next',[int(x['wait_ms']) for x in nx[:3]],'flt',sum(x.get('faults',0) for x in s)//n,'miss',sum('miss' in x for x in s+nx),fig)
for x in s[:int(sys.argv[2])]:
    at=datetime.datetime.fromisoformat(x['at'][:23].rstrip('Z')+'+00:00').timestamp()*1000
    ph=sorted(x.get('phases_ms',{}).items(),key=lambda p:-p[1])[:2]
    out=f" {int(x['wait_ms'])} {''.join(t.replace(' ','')[:8] for t in x['tags'] if 'hot' not in t)} {x.get('faults')}f {int(x.get('read_mb',0))}MB "+' '.join(f'{k[:7]}={int(v)}' for k,v in ph)
    c=[k for k in W if k>=at-1]
    if c:
        k=min(c);F=sorted(f for f in W[k] if k+f[0]/1000<at+x['wait_ms']); D=[f for f in F if f[6]>=0]
        if D:
            a=lambda L,i:int(sum(f[i] for f in L)/max(len(L),1))
            one=[f for f in D if f[6]==0];big=[f for f in D if f[6]>0]
            out+=f" |pk{sum(f[5] for f in D)} hd{sum(f[3]%64==0 for f in D)} oth{len(F)-len(D)} 1:{len(one)}x{a(one,1)}/{a(one,2)} med{sorted([f[1] for f in one]+[0])[len(one)//2]} w:{len(big)}x{a(big,1)}/{a(big,2)} ${a(D,7)},{a(D,8)}"
            if len(sys.argv)>3: out+=f' {k}'
    print(out)
