#!/usr/bin/env python3
"""storm.py [-v] RUN...: each storm's waits, and the reads of its wakes by kind, as count/MB."""
import sys,json,glob,collections,datetime,re
def q(a,f): a=sorted(a); return a[min(int(len(a)*f),len(a)-1)] if a else 0
E=collections.namedtuple('E','began kind packed size bytes addr io done answer end')
verbose='-v' in sys.argv
def kinds(es,n=1):
    c,mb=collections.Counter(),collections.Counter()
    for x in es:
        k=x.kind.upper() if x.packed else x.kind; c[k]+=1; mb[k]+=x.bytes/2**20
    return ' '.join('%s:%d/%.1f'%(k,c[k]/n,mb[k]/n) for k in sorted(c) if mb[k])
for o in [a for a in sys.argv[1:] if a!='-v']:
    ev=collections.defaultdict(list); r=json.load(open(o+'.json'))
    for f in glob.glob(glob.escape(o)+'.f.*.log'):
        for l in open(f):
            x=l.split()
            if len(x)==11: ev[x[0].split('.')[0]].append(E(int(x[6]),x[1],x[2]=='true',*map(int,x[3:6]+x[7:])))
    for se in r['series']:
        ss=se['samples'] or []; w=[9999 if s.get('miss') else s['wait_ms'] for s in ss]
        if not w: continue
        print(o.split('/')[-1],se['name'],'n%d %d/%d/%d >500:%d miss%d'%(len(w),q(w,.5),q(w,.9),max(w),sum(x>500 for x in w),w.count(9999)))
        if 'next' in se['name']: continue
        own=[]
        for s in ss:
            s['t']=datetime.datetime.fromisoformat(re.sub(r'(\.\d{6})\d*',r'\1',s['at']).replace('Z','+00:00')).timestamp()*1e6
            s['e']=[x for x in ev[s['what'].split(',')[0]] if s['t']<=x.began<=s['t']+s['wait_ms']*1e3]; own+=s['e']
        t0=min(s['t'] for s in ss)
        if own: print('  by the answer',kinds(own,len(ss)),'\n  within 2 s',kinds([x for s in ss for x in ev[s['what'].split(',')[0]] if s['t']<=x.began<=s['t']+2e6],len(ss)))
        for s in sorted(ss,key=lambda s:s['t']) if verbose else []:
            ph=s.get('phases_ms',{})
            print('  %5.2f %4d'%((s['t']-t0)/1e6,s['wait_ms']),','.join(t.replace('heap','').replace(' MB','').strip()[:4] for t in s['tags']),kinds(s['e']),'|',*['%d/%d/%d/%d'%x[5:9] for x in s['e'] if x.kind=='p'][:1],' '.join('%s=%d'%(k,v) for k,v in ph.items() if v>=.2*s['wait_ms'] and k not in('app','db','cache') and not k.endswith('rebuild')))
