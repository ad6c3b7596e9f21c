package requests

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
)

const (
	// gatherTime is how long lines wait for each other, so that no request makes a system call for its own.
	gatherTime = 500 * time.Millisecond
	// appBytes bounds what one app has waiting. The last quarter is for notable requests.
	appBytes = 512 << 10
	// nodeBytes bounds it for all, as when the disk hangs. Each app counts batchBytes beside its lines.
	nodeBytes, batchBytes = 32 << 20, 256
)

// batch is the lines of one app that wait.
type batch struct {
	text    []byte
	omitted int64

	// Of one that goes to another node:
	replicas []peer.ID
	refused  int64 // how many of the requests got an error
	tries    int
}

// lines returns the text, and the count of what it lacks.
func (b *batch) lines() []byte {
	if b.omitted == 0 {
		return b.text
	}
	return (&Request{Time: time.Now(), Omitted: b.omitted}).appendLine(b.text)
}

// batches gathers lines, and hands them on after gatherTime. It has no timer or goroutine while it is empty.
type batches struct {
	handOn func(map[app.ID]*batch)

	handing sync.Mutex // keeps the lines in order; before mu

	mu      sync.Mutex
	waiting map[app.ID]*batch
	bytes   int
}

// add takes what more has beside its text, and the lines if there is room.
func (q *batches) add(id app.ID, lines []byte, notable bool, more batch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := q.waiting[id]
	if b == nil {
		if q.waiting == nil {
			q.waiting = map[app.ID]*batch{}
			time.AfterFunc(gatherTime, q.flush)
		}
		b, q.bytes = &batch{replicas: more.replicas}, q.bytes+batchBytes
		q.waiting[id] = b
	}
	b.omitted, b.refused, b.tries = b.omitted+more.omitted, b.refused+more.refused, max(b.tries, more.tries)
	if size := len(b.text) + len(lines); size > appBytes || size > appBytes/4*3 && !notable || q.bytes > nodeBytes {
		b.omitted += int64(bytes.Count(lines, []byte("\n")))
		return
	}
	if len(b.text)+len(lines) > cap(b.text) {
		b.text = slices.Grow(b.text, len(b.text)+len(lines)) // append alone would leave four times the garbage
	}
	b.text, q.bytes = append(b.text, lines...), q.bytes+len(lines)
}

func (q *batches) addRequest(id app.ID, r *Request, more batch) {
	var space [512]byte
	q.add(id, r.appendLine(space[:0]), r.isNotable(), more)
}

// flush returns once all that was added before has been handed on.
func (q *batches) flush() {
	q.handing.Lock()
	defer q.handing.Unlock()
	q.mu.Lock()
	taken := q.waiting
	q.waiting, q.bytes = nil, 0
	q.mu.Unlock()
	if len(taken) > 0 {
		q.handOn(taken)
	}
}
