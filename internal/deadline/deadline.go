// Package deadline divides a request's promised time among the steps that may use it up.
package deadline

import "time"

// Promise is the time within which a request is forwarded to its app or refused, from when it reached the machine.
const Promise = 5 * time.Second

// Each step leaves time for the one above it to finish.
const (
	// Refusal leaves time for the answer to travel.
	Refusal = Promise - 100*time.Millisecond
	// Hold is how long the proxy keeps a request for its app. It leaves a busy node time to refuse.
	Hold = Refusal - 400*time.Millisecond
	// Queue is the longest that the home keeps a request in line for its app.
	Queue = Hold - 500*time.Millisecond
	// Disk is when a request that waited for a slow disk should have been answered.
	Disk = Hold - 500*time.Millisecond
	// Memory is the longest wait for room in memory. It leaves a wake that is let in the time to finish.
	Memory = Hold - time.Second
	// Claim is the time to take a stack, or to withdraw the claim. It leaves the proxy time to try another replica.
	Claim = Hold - 1300*time.Millisecond
	// SoleHolder is the wait for a silent node that alone has a stack's images. It leaves time for a quick boot.
	SoleHolder = Hold - 1500*time.Millisecond
)
