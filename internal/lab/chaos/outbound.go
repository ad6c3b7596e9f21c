package chaos

import (
	"encoding/json"
	"net"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// askForCopy has the app send its answer to a read on an outbound connection too.
func (d *driver) askForCopy(call *history.Call) {
	if d.opts.Outbound == "" {
		return
	}
	copied := *call
	copied.Channel, copied.Start = history.Outbound, history.Now()
	d.copies.Store(call.ID, &copied)
	call.CopyTo = d.opts.Outbound
}

// receiveCopies records what the apps send, until the listener is closed.
func (d *driver) receiveCopies(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			var reply witness.Reply
			if conn.SetDeadline(time.Now().Add(patience)) != nil || json.NewDecoder(conn).Decode(&reply) != nil {
				return
			}
			if asked, ok := d.copies.LoadAndDelete(reply.Arrival.ID); ok {
				call := asked.(*history.Call)
				call.Reply, call.End = &reply, history.Now()
				d.record.Add(history.Entry{Call: call})
			}
		}()
	}
}
