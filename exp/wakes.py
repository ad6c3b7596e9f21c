"""wakes.py RUN: one line of JSON for each wake, with its faults' steps in ms."""
import json
from show import *
for (rt,mode),rs in G.items():
  for r in rs:
    f=r['f']; d=[x for x in f if x.kind in 'dw' and x.io and x.answer]
    gaps=[b.began-a.answer for a,b in zip(f,f[1:]) if a.answer and b.began>a.answer]
    print(json.dumps(dict(rt=rt,mode=mode,round=r['round'],wait=r['s']['wait_ms'],cpu=r['cpu'],mb=r['mb'],stat=r['stat'],n=len(f),nd=len(d),
      first=(f[0].began-r['t'])/1e3 if f else 0,span=(f[-1].end-f[0].began)/1e3 if f else 0,pre=sum(x.io-x.began for x in d)/1e3,io=sum(x.done-x.io for x in d)/1e3,
      post=sum(x.answer-x.done for x in d)/1e3,gap=sum(gaps)/1e3,iolong=sum(x.done-x.io for x in d if x.done-x.io>1000)/1e3,gaplong=sum(g for g in gaps if g>1000)/1e3,
      spun=mean(x.how>0 for x in d),hosted=mean(x.how==2 for x in d),psi=mean(x.pressure for x in d),phases=r['s'].get('phases_ms'))))
