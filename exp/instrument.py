# Puts the log and the switches into the engine's code.
def sub(p,a,b):
    s=open(p).read(); assert a in s,(p,a); open(p,'w').write(s.replace(a,b,1))
def imp(p):
    s=open(p).read()
    if '\t"tidewell/' in s: sub(p,'\t"tidewell/internal/','\t"tidewell/internal/exp"\n\t"tidewell/internal/')
    elif 'import (' in s: sub(p,'import (\n','import (\n"tidewell/internal/exp"\n')
    else: sub(p,'\n\n','\n\nimport "tidewell/internal/exp"\n\n')
P='internal/engine/pager/'
p=P+'fault.go'; imp(p)
sub(p,'''	answer := func(count *atomic.Int64, content []byte) error {
''','''	ev := &exp.Event{Stack: p.opts.Stack, Kind: 'z', Size: at.store.Pages(), Address: address, Began: began.UnixMicro()}
	defer exp.Add(ev)
	ctx = exp.With(ctx, ev)
	answer := func(count *atomic.Int64, content []byte) error {
		defer func() { ev.Answer = exp.Now() }()
''')
sub(p,'		return answer(&p.heldFaults',"		ev.Kind = 'h'\n		return answer(&p.heldFaults")
sub(p,'	w, joined := s.advise(at, e, waiter{s, page, began})\n	if joined {\n',"	ev.Kind = 'd'\n	w, joined := s.advise(at, e, waiter{s, page, began}, ev)\n	if joined {\n		ev.Kind = 'j'\n")
sub(p,'		served, err := s.bringWindow(',"		ev.Kind = 'w'\n		served, err := s.bringWindow(")
p=P+'ahead.go'; imp(p)
sub(p,'f waiter) (w','f waiter, ev *exp.Event) (w')
sub(p,'	st.forecast.mu.Lock()\n','	ev.Packed = exp.On && p.image.IsPacked(position)\n	st.forecast.mu.Lock()\n')
p=P+'pager.go'; imp(p)
sub(p,'	img, err := image.Open','	exp.Reload()\n	img, err := image.Open')
p='internal/engine/image/read.go'; imp(p)
sub(p,'	buf := borrowBuffer(size)\n','''	buf := borrowBuffer(size)
	if e := exp.Of(ctx); e != nil {
		if e.IO == 0 {
			e.IO = exp.Now()
		}
		e.Bytes += size
		defer func() { e.IODone = exp.Now() }()
	} else {
		defer exp.Add(&exp.Event{Stack: img.opts.Stack, Kind: '0' + byte(class), Bytes: size, Began: exp.Now()})
	}
''')
p=P+'quote.go'; imp(p)
sub(p,'spins: prices.Pressure < spinPressure &&','spins: !exp.Is("nospin") && (exp.Is("anyway") || prices.Pressure < spinPressure) &&')
sub(p,'	node, stack :=','	if exp.Is("noseat") {\n diskCore = -1\n}\n	node, stack :=')
p='internal/engine/urgent/sections.go'; imp(p)
sub(p,'time.Since(began) > briefTurn','time.Since(began) > time.Duration(exp.Int("brief", int(briefTurn/1000)))*1000')
p='internal/engine/image/load.go'; imp(p)
sub(p,'runtime.NumCPU(), mostUnpackers)','runtime.NumCPU(), exp.Int("unpackers", mostUnpackers))')
