"""pool.py FILES: the lines of wakes.py by steal and variant."""
import sys,json,collections,math
def q(a,f): a=sorted(a); return a[min(int(len(a)*f),len(a)-1)]
def m(a): a=list(a); return sum(a)/len(a)
R=[dict(json.loads(l),o=o) for o in sys.argv[1:] for l in open(o) if l[0]=="{"]
R=[r for r in R if r["nd"]>300]
S=collections.defaultdict(lambda:[0,0])
for r in R: s=S[r['o'],r['round']]; s[0]+=r['stat'][0]; s[1]+=r['stat'][1]
G=collections.defaultdict(list)
for r in R:
    s=S[r['o'],r['round']]; x=s[1]/s[0]; G['go' if r['rt']=='go' else 'serial',0 if x<.15 else 1 if x<.6 else 2,r['mode']].append(r)
for k,rs in sorted(G.items()):
    w=[r['wait'] for r in rs]
    print('%s %d %-44s n%3d %4d/%4d/%4d mean%4d late%2d cpu%4d |'%(*k,len(w),q(w,.5),q(w,.9),max(w),m(w),sum(x>500 for x in w),q([r['cpu'] for r in rs],.5)),
      ' '.join('%s%d'%(n,m(r[n] for r in rs)) for n in 'nd mb first span pre io iolong post gap gaplong psi'.split()),'sp%.2f ho%.2f'%(m(r['spun'] for r in rs),m(r['hosted'] for r in rs)),[q([r['stat'][i] for r in rs],.5) for i in range(5)])
