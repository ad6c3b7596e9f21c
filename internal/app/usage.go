package app

import "time"

// Usage is what a stack has used since it was made. It is stored in the stack's log.
type Usage struct {
	Awake time.Duration `cbor:"1,keyasint,omitempty" json:"awake_ns"`
	// CPU is that of all its parts, workers and commands.
	CPU time.Duration `cbor:"2,keyasint,omitempty" json:"cpu_ns"`
	// Requests counts those that the app answered through the proxy.
	Requests int64 `cbor:"3,keyasint,omitempty" json:"requests"`
	// SentBytes counts responses, tunnels and outbound connections.
	SentBytes int64 `cbor:"4,keyasint,omitempty" json:"sent_bytes"`
}

// Plus returns the sum of two usages.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.Awake + v.Awake, u.CPU + v.CPU, u.Requests + v.Requests, u.SentBytes + v.SentBytes}
}
