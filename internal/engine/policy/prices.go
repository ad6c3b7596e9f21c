package policy

import (
	"math"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

const (
	// handOverMicros is what it costs to stop a process and hand it a page that has been read.
	handOverMicros = 76
	// installMicros is what one more page in a process costs, with its part of the next save and of the exit.
	installMicros = 10
	// latencyMicros is how long a read takes beyond the disk's own time for it, when nothing is in its way.
	latencyMicros = 150
	// mostScarcity bounds how much dearer short processors make a guess. Installing a page must stay cheaper than its fault.
	mostScarcity = 4
	// A disk is full when a read waits fullQueue times its own time. Such a disk mostly lacks requests: a typical
	// cloud disk's allowance has the bytes for freePages in each.
	fullQueue, freePages = 3, 16
	// mostRead is the largest range that is read and not installed, in pages. Such reads wait in the node's memory.
	mostRead = 1 << 10
	// pageLoadRequests come at once from one visitor. More are a crowd.
	pageLoadRequests = 8
)

// Prices are what paging costs at present, in microseconds.
type Prices struct {
	read    float64       // to wait for the disk once
	page    float64       // to read one more page
	install float64       // to give the process one more page
	crowd   float64       // how many visitors wait for it; at least 1
	reach   int           // how many pages may be read at once: with short processors, only what a fault's own read can bring
	pause   time.Duration // that ends a burst; a process that waits for a processor has not paused
	free    int           // how many a read brings at no cost
	room    int           // how many pages it may be given at once
}

// PricesAt returns the prices on a node, for a process that so many requests wait for, and that may be given so many pages at once.
func PricesAt(node pace.Prices, waiting, room int) Prices {
	micros := func(d time.Duration) float64 { return d.Seconds() * 1e6 }
	// A fault's time in the disk's queue is left out: reading more would only make that longer.
	read := min(micros(node.Fault), latencyMicros+micros(node.Request))
	// What short processors do for a wrong guess, all others wait for.
	scarcity := min(1/(1-node.Pressure), mostScarcity)
	p := Prices{
		read: read / scarcity, page: micros(node.MB) * image.PageSize / (1 << 20), install: installMicros * scarcity,
		crowd: max(float64(waiting)/pageLoadRequests, 1), room: room, pause: time.Duration(scarcity * float64(BurstPause)),
		reach: max(mostRead>>int(2*math.Round(scarcity-1)), image.WindowPages),
	}
	if micros(node.Fault) > fullQueue*read {
		p.free = freePages
	}
	return p
}
