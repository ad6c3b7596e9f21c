#!/usr/bin/env python3
"""wake.py RUN SERIES STEP RANK...: the timelines of a run's slowest requests, in steps of so many ms."""
import sys,json,glob,collections,datetime,re
def mean(a): a=list(a); return sum(a)/len(a) if a else 0
E=collections.namedtuple('E','began kind packed size bytes addr io done answer end')
o,series,step=sys.argv[1],sys.argv[2],int(sys.argv[3]); ev=[]
for f in glob.glob(glob.escape(o)+'.f.*.log'):
    for l in open(f):
        x=l.split()
        if len(x)==11: ev.append((x[0].split('.')[0],E(int(x[6]),x[1],x[2]=='true',*map(int,x[3:6]+x[7:]))))
ss=sorted([s for se in json.load(open(o+'.json'))['series'] if se['name']==series for s in se['samples']],key=lambda s:-s['wait_ms'])
for n in sys.argv[4:]:
    s=ss[int(n)]; name=s['what'].split(',')[0]; print(round(s['wait_ms']),round(s.get('awake_ms',0)),s['tags'])
    t=datetime.datetime.fromisoformat(re.sub(r'(\.\d{6})\d*',r'\1',s['at']).replace('Z','+00:00')).timestamp()*1e6
    rows=collections.defaultdict(list)
    for who,x in ev:
        if t<=x.began<=t+s['wait_ms']*1e3: rows[int((x.began-t)//(step*1000))].append((who==name,x))
    for b,xs in sorted(rows.items()):
        k,mb,other=collections.Counter(),collections.Counter(),collections.Counter()
        for own,x in xs:
            (mb if own else other)[x.kind]+=x.bytes/2**20
            if own and not x.kind.isdigit(): k[x.kind.upper() if x.packed else x.kind]+=1
        d=[x for own,x in xs if own and x.kind in 'dw' and x.io and x.answer]; f=lambda c:' '.join('%s:%d'%kv for kv in sorted(c.items()) if kv[1]>=1)
        print(' ',b*step,'%d,%d,%d'%(mean(x.io-x.began for x in d),mean(x.done-x.io for x in d),mean(x.answer-x.done for x in d)),f(k),'| MB',f(mb),'| others',f(other))
