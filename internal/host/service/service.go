package service

import (
	"net"
	"syscall"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

const (
	// SystemPath is where an app finds the node's own programs.
	SystemPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
)

// Service describes one program in a sandbox.
type Service struct {
	// User is the name that the stack's uid has in the sandbox.
	User   string
	Limits sandbox.Limits

	Argv []string
	Env  []string
	Dir  string
	// Files, if set, returns what a boot must find in sandbox.TempDir, by name.
	Files func() map[string][]byte
	// Workers are those that Argv supervises.
	Workers []app.Worker

	// Port is where it listens on the stack's loopback.
	Port int
	// Probe checks on a new connection that it serves. If nil, connecting is enough.
	Probe func(net.Conn) error
	// HTTPProbe, if set, takes its place.
	HTTPProbe HTTPProbe
	// Settle, if set, finishes a boot on a new connection, before any caller is let in.
	Settle func(net.Conn) error
	// Rehearse, if set, does on a new connection what a client's first use would, and changes nothing.
	// Even with an error it returns the message that ends the session.
	Rehearse func(net.Conn) (farewell []byte, err error)
	// BootTimeout is how long it may take to pass the probe.
	BootTimeout time.Duration
	// Replays says that its boot is finite work, which the next would only repeat. The BootTimeout begins anew while it works.
	Replays bool

	// A clean stop calls AskToStop, if set, on a new connection, and sends StopSignal unless that
	// succeeds. The program is killed if it has not left after StopTimeout.
	AskToStop   func(net.Conn) error
	StopSignal  syscall.Signal
	StopTimeout time.Duration
	// StopAll has StopSignal go through shells and package managers, and every process be waited for.
	StopAll bool
	// DataFile, if set, is a file in sandbox.TempDir that a clean stop leaves.
	DataFile string
	// SeedFile is where in sandbox.TempDir a boot looks for the DataFile of the last stop.
	SeedFile string
	// DataDraft is the file, by its writer's pid, that is renamed to DataFile.
	DataDraft string
}

func baseEnv() map[string]string {
	return map[string]string{"PATH": SystemPath, "HOME": sandbox.TempDir}
}
