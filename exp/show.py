import json,sys
r=json.load(open(sys.argv[1]))
s=[x for x in r['series'] if x['name']==r['headline']][0]['samples']
s.sort(key=lambda x:-x['wait_ms'])
for x in s[:3]:
    ph=sorted(x.get('phases_ms',{}).items(),key=lambda p:-p[1])[:4]
    print(' ',int(x['wait_ms']),''.join(t.replace(' ','')[:9] for t in x['tags'] if 'hot' not in t),x.get('faults'),x.get('all_faults'),x.get('slow_faults'),int(x.get('read_mb',0)),'MB',' '.join(f'{k[:14]}={int(v)}' for k,v in ph))
