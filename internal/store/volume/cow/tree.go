package cow

const (
	pointerBytes = 16
	fanOutBits   = 8
	fanOut       = 1 << fanOutBits
	maxHeight    = 4
)

// MaxBlocks is the length of the longest Tree.
const MaxBlocks = 1 << (maxHeight * fanOutBits)

// Root is a flushed Tree. At height 0 it points straight at block 0.
type Root struct {
	Pointer Pointer `cbor:"1,keyasint"`
	Height  uint8   `cbor:"2,keyasint"`
}

// Tree is a sparse array of blocks: a radix tree of pages of 256 Pointers, each
// as Pointer.Append stores it. Pages load on demand and stay in memory.
type Tree struct {
	// Held goes up and down with the number of blocks that are no holes. The caller stores it.
	Held uint64
	// Impatient has Find and Read return an Uncached in place of waiting for the disk.
	Impatient bool

	file   *File
	height uint8
	top    page // entry 0 is the root, so that it is no special case
}

type page struct {
	entries  []byte
	children map[int]*page
	dirty    bool
}

func (p *page) get(i int) Pointer { return DecodePointer(p.entries[i*pointerBytes:]) }

func (p *page) set(i int, to Pointer) { to.Append(p.entries[i*pointerBytes:][:0]) }

func (p *page) len() int { return len(p.entries) / pointerBytes }

func (p *page) isHole(i int) bool { return p.get(i).IsHole() && p.children[i] == nil }

// span returns how many blocks one entry covers, in a page that is level pages above the lowest.
func span(level uint8) uint64 { return 1 << (fanOutBits * uint(level)) }

// Tree opens the tree at root. The zero Root is an empty tree.
func (f *File) Tree(root Root) *Tree {
	t := &Tree{file: f, height: root.Height, top: page{entries: make([]byte, pointerBytes)}}
	t.top.set(0, root.Pointer)
	return t
}

func (t *Tree) child(p *page, i int) (*page, error) {
	if child := p.children[i]; child != nil {
		return child, nil
	}
	child := &page{entries: make([]byte, BlockBytes)}
	if err := t.readOne(p.get(i), child.entries); err != nil {
		return nil, err
	}
	if p.children == nil {
		p.children = map[int]*page{}
	}
	p.children[i] = child
	return child, nil
}

// Find returns the pointer to a block.
func (t *Tree) Find(block uint64) (Pointer, error) { return t.find(block, 0) }

// find returns the entry that covers a block, so many pages above the lowest.
func (t *Tree) find(block uint64, above uint8) (Pointer, error) {
	if block >= span(t.height) || above > t.height {
		return Pointer{}, nil
	}
	p, i := &t.top, 0
	for level := t.height; level > above && !p.isHole(i); level-- {
		var err error
		if p, err = t.child(p, i); err != nil {
			return Pointer{}, err
		}
		i = int(block / span(level-1) % fanOut)
	}
	return p.get(i), nil
}

// Read fills dst with one block.
func (t *Tree) Read(block uint64, dst []byte) error {
	p, err := t.Find(block)
	if err != nil {
		return err
	}
	return t.readOne(p, dst)
}

// Write sets a block, below MaxBlocks, to content padded with zeros. Only zeros make a hole.
func (t *Tree) Write(block uint64, content []byte) error { return t.write(block, content, Pointer{}) }

// Hold is Write, but only zeros make a reserved block.
func (t *Tree) Hold(block uint64, content []byte) error {
	return t.write(block, content, Pointer{Sum: 1, Born: t.file.Now})
}

func (t *Tree) write(block uint64, content []byte, ifZeros Pointer) error {
	for ; block >= span(t.height); t.height++ {
		grown := &page{entries: make([]byte, BlockBytes), children: t.top.children, dirty: true}
		grown.set(0, t.top.get(0))
		t.top.set(0, Pointer{})
		t.top.children = map[int]*page{0: grown}
	}
	p, i := &t.top, 0
	for level := t.height; level > 0; level-- {
		var err error
		if p, err = t.child(p, i); err != nil {
			return err
		}
		p.dirty = true
		i = int(block / span(level-1) % fanOut)
	}
	written, err := t.file.replace(p.get(i), content)
	if written.IsHole() {
		written = ifZeros
	}
	t.setBlock(p, i, written)
	return err
}

// setBlock changes an entry of a lowest page.
func (t *Tree) setBlock(p *page, i int, to Pointer) {
	if !p.get(i).IsHole() {
		t.Held--
	}
	if !to.IsHole() {
		t.Held++
	}
	p.set(i, to)
}

// Cut drops every block from the given one on.
func (t *Tree) Cut(from uint64) error {
	err := t.Punch(from, MaxBlocks)
	if from == 0 {
		t.height = 0
	}
	return err
}

// Punch drops the blocks in [from, to). It counts as a change even where they are holes already.
func (t *Tree) Punch(from, to uint64) error { return t.cut(&t.top, t.height, 0, from, to) }

func (t *Tree) cut(p *page, level uint8, base, from, to uint64) error {
	for i := range p.len() {
		first := base + uint64(i)*span(level)
		if first+span(level) <= from || first >= to {
			continue
		}
		if p.dirty = true; p.isHole(i) {
			continue
		}
		if level > 0 {
			child, err := t.child(p, i)
			if err != nil {
				return err
			}
			if err := t.cut(child, level-1, first, from, to); err != nil {
				return err
			}
		}
		if first >= from && first+span(level) <= to {
			t.file.release(p.get(i))
			if level == 0 {
				t.Held--
			}
			p.set(i, Pointer{})
			delete(p.children, i)
		}
	}
	return nil
}

// Flush writes the pages that changed and returns the new root.
func (t *Tree) Flush() (Root, error) {
	err := t.flush(&t.top)
	return Root{Pointer: t.top.get(0), Height: t.height}, err
}

func (t *Tree) flush(p *page) error {
	for i, child := range p.children {
		if !child.dirty {
			continue
		}
		if err := t.flush(child); err != nil {
			return err
		}
		written, err := t.file.replace(p.get(i), child.entries)
		if err != nil {
			return err
		}
		p.set(i, written)
	}
	p.dirty = false
	return nil
}

// Walk calls fn, in order, for each run of up to 256 blocks that may hold data.
func (t *Tree) Walk(fn func(first uint64, pointers []Pointer) error) error { return t.WalkFrom(0, fn) }

// WalkFrom is Walk without the runs that end before a block.
func (t *Tree) WalkFrom(from uint64, fn func(first uint64, pointers []Pointer) error) error {
	return t.walk(&t.top, t.height, 0, from, fn)
}

func (t *Tree) walk(p *page, level uint8, base, from uint64, fn func(uint64, []Pointer) error) error {
	if level == 0 {
		pointers := make([]Pointer, p.len())
		for i := range pointers {
			pointers[i] = p.get(i)
		}
		for len(pointers) > 0 && pointers[len(pointers)-1].IsHole() {
			pointers = pointers[:len(pointers)-1]
		}
		return fn(base, pointers)
	}
	for i := range p.len() {
		if p.isHole(i) || base+uint64(i+1)*span(level) <= from {
			continue
		}
		child, err := t.child(p, i)
		if err != nil {
			return err
		}
		if err := t.walk(child, level-1, base+uint64(i)*span(level), from, fn); err != nil {
			return err
		}
	}
	return nil
}
