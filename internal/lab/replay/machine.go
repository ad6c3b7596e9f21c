package replay

import (
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

// Machine is what things take on a node, in microseconds.
type Machine struct {
	// The disk serves one request at a time, for Request and Page. Latency overlaps with other requests.
	Latency, Request, Page float64
	Fault, Install         float64 // a hand-over to the pager and back; one page copied in
	Cores                  float64 // that one wake gets
}

// Machines are a node with nothing else to do, one in a storm, and one on a capped cloud disk.
var Machines = map[string]Machine{
	"quiet":     {Latency: 115, Request: 25, Page: 1.1, Fault: 76, Install: 3, Cores: 4},
	"storm":     {Latency: 250, Request: 50, Page: 2.5, Fault: 110, Install: 4.5, Cores: 2},
	"slow-disk": {Latency: 100, Request: 333, Page: 16, Fault: 76, Install: 3, Cores: 4},
}

// What takes processor time besides Machine.Install, in microseconds.
const (
	faultCPU, readCPU = 57, 45
	hotPageCPU        = 3 // to unpack a page of the hot file, and to pack it again
	hotPacking        = 2 // pages in the room of one
)

func (m Machine) prices() policy.Prices {
	duration := func(micros float64) time.Duration { return time.Duration(micros * float64(time.Microsecond)) }
	node := pace.Prices{Fault: duration(m.Latency + m.Request), Request: duration(m.Request), MB: duration(m.Page * (1 << 20) / image.PageSize)}
	return policy.PricesAt(node, 1, true)
}
