import sys,collections
B=collections.defaultdict(list);out=[]
for l in open(sys.argv[1]):
    w=l.replace('{','').split()
    if w[1] not in('F','RESTEND'): continue
    t=int(w[0])/1000;b=B[w[2],w[3]]
    if not b or w[1]=='F' and t-b[-1][-1][0]>400: b.append([]);out.append(b[-1])
    b[-1].append((t,w))
step=int(sys.argv[3])
for b in sorted(out,key=len)[-int(sys.argv[2]):]:
    print(int(b[0][1][3])>>8,'MB',len(b),'faults',end=' ')
    g=collections.defaultdict(list)
    for t,w in b:
        if w[1]=='F': g[int(t-b[0][0])//step*step].append(w)
        if w[1]!='F' or w[9]!='0': print('REST' if w[1]=='F' else 'END',int(t-b[0][0]),end=' ')
    for k,v in list(g.items())[:14]: print(f"{k}:{len(v)},{sum(w[6]=='true' for w in v)},{sum(w[7]=='64' for w in v)},{int(v[-1][10])>>8},{float(v[-1][12]):.0f}",end=' ')
    print()
