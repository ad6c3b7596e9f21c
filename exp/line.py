#!/usr/bin/env python3
"""line.py RUN RUNTIME MODE [N]: the timeline of one wake, in steps of 10 ms."""
import sys,collections
rt,mode,n=sys.argv[2],sys.argv[3],int((sys.argv[4:]or[-1])[0]); sys.argv[2:]=[]
from show import *
r=G[rt,mode][n]; print(r['s']['wait_ms'],{k:round(v) for k,v in r['s']['phases_ms'].items() if v>=2})
rows=collections.defaultdict(list)
for x in r['all']: rows[int((x.began-r['t'])//10000)].append(x)
for b,xs in sorted(rows.items()):
    k=collections.Counter((x.kind.upper() if x.packed else x.kind)+('' if x.size in(0,r['f'][0].size) else "'") for x in xs); mb=collections.Counter()
    for x in xs: mb[x.kind]+=x.bytes/2**20
    d=[x for x in xs if x.kind=='d' and x.io]
    print(b*10,'busy%d%%'%(sum(x.answer-x.began for x in xs if x.answer)/100),'io%d/%d'%(q([x.done-x.io for x in d],.5),mean(x.done-x.io for x in d)),' '.join('%s:%d'%kv for kv in sorted(k.items())),'|',' '.join('%s:%dMB'%kv for kv in mb.items() if kv[1]>=1))
