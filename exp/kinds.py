from show import *
for (rt,mode),rs in sorted(G.items()):
  c=collections.Counter()
  for r in rs:
    seen={}
    for i,x in enumerate(r['f']):
      p=x.addr>>12; near=[q for q in (p-2,p-1,p+1,p+2) if q in seen and i-seen[q]<8]
      c[x.kind+('P' if x.packed else '')+('near' if near else '')+('' if x.kind!='d' else ':%d'%(x.bytes//4096))]+=1; seen[p]=i
  print(rt,mode,{k:v//len(rs) for k,v in sorted(c.items())})
r=G['node','anyway'][-1]
for x in r['f'][:40]+r['f'][500:560]: print(int(x.began-r['t']),x.kind,x.packed,x.bytes,hex(x.addr),x.tid,x.core,x.end-x.began)
print(r['s'])
