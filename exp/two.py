"""two.py ROWS...: the wakes of two programs that took turns, by the steal of their machine's half minute."""
import sys,json,collections,os
def q(a,f): a=sorted(a); return a[min(int(len(a)*f),len(a)-1)]
def m(a): a=list(a); return sum(a)/len(a)
R=[dict(json.loads(l),o=os.path.dirname(o)) for o in sys.argv[1:] for l in open(o)]
print(collections.Counter((r['mode'],r['round'],r['s'].get('miss')) for r in R if r['s'].get('miss')))
R=[r for r in R if not r['s'].get('miss')]
S=collections.defaultdict(lambda:[0,0])
for r in R: s=S[r['o'],r['time']//30]; s[0]+=r['stat'][0]; s[1]+=r['stat'][1]
G=collections.defaultdict(list)
for r in R:
    s=S[r['o'],r['time']//30]; x=s[1]/s[0]; G['go' if r['runtime']=='go' else 'serial',0 if x<.15 else 1 if x<.6 else 2,r['mode']].append(r)
for k,rs in sorted(G.items()):
    w=[r['s']['wait_ms'] for r in rs]
    print('%s %d %-16s n%3d %4d/%4d/%4d mean%4d late%2d cpu%4d mb%d faults%d in %d'%(*k,len(w),q(w,.5),q(w,.9),max(w),m(w),sum(x>500 for x in w),q([r['cpu'] for r in rs],.5),m(r['mb'] for r in rs),m(r['s'].get('faults',0) for r in rs),q([r['s']['phases_ms'].get('app-faults',0) for r in rs],.5)),[q([r['stat'][i] for r in rs],.5) for i in range(5)])
