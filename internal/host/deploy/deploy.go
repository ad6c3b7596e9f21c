// Package deploy tries a release beside the one that a stack runs: it decides whether the current version must stop
// first, boots the new one, and judges whether that may go live. Processes and locks are left to a Stack.
package deploy

import (
	"context"
	"errors"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/host/furnish"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/service"
)

// ErrHasFiles means that a version cannot boot until all others have left.
var ErrHasFiles = errors.New("the app has files in /data")

// Stack is the instance whose app is replaced.
type Stack struct {
	App   App
	Cache Cache
	// Admit keeps the stack from freezing, and readies it for a process beside the app. AdmitAsIs does only the first.
	Admit, AdmitAsIs func(context.Context) (*guest.Guest, error)
	// Lifetime ends when the instance is killed.
	Lifetime context.Context
	// Servers returns the bundles of the kept releases that are no sites. It may be nil.
	Servers func() (bundles []string)
}

// App is the part that has versions.
type App interface {
	// Current returns its release, and the version that runs it, or nil.
	Current() (app.Release, Version)
	// FindBundle returns the folder of the current release's files.
	FindBundle(context.Context) (string, error)
	HostName() string
	// HasFiles reports whether there are files that the release must not share with another version.
	HasFiles(context.Context, app.Release) (bool, error)
	// CheckFiles has a release's own files mended. So may ReportFailedBoot.
	CheckFiles(context.Context, app.Release)
	ReportFailedBoot(app.Release)
	// Service returns a release's server, on that port unless it has its own.
	Service(_ app.Release, port int) service.Service
	// NewVersion claims a sandbox, whose output is copied to out.
	NewVersion(_ Program, out io.Writer) (Version, error)
	// Place and Folders change nothing by themselves. Each deploy has its own.
	Place() (Place, error)
	Folders(_ app.Release, bundleDir string) Folders
}

// Program is a server with its release's files.
type Program struct {
	service.Service
	Release   app.Release
	BundleDir string
}

// Version is one process tree of the app.
type Version interface {
	Boot(context.Context) error
	// BootBeside calls boot while /data is watched for a first file. After ErrHasFiles the version is of no use.
	BootBeside(_ context.Context, _ app.Release, boot func() error) error
	// IsFenced reports whether that file has come since.
	IsFenced() bool
	Probe(context.Context, service.HTTPProbe) (connected bool, _ error)
	StartWorkers()
	StopEcho()
	Close()
}

// Place is the current version's, as one deploy sees it. Fill or GiveBack must come last.
type Place interface {
	// NextPort returns one that no version has.
	NextPort() int
	// AwaitOldVersions waits for the replaced versions that had the port.
	AwaitOldVersions(_ context.Context, port int) error
	// ContestedPort finds one that the current version and a new one on its own port would both want.
	ContestedPort(own int) (port int, contested bool)
	// Vacate stops the current version, and has requests wait.
	Vacate(context.Context) error
	IsVacated() bool
	// Fill makes a version that serves the current one. note says why it has booted.
	Fill(_ Version, _ app.Release, bundleDir, note string)
	// Promise makes a release the current one, for the next request to boot.
	Promise(_ app.Release, bundleDir string)
	// GiveBack lets requests in again, and boots a version that Vacate has stopped in vain.
	GiveBack()
}

// Folders are the persisted ones, as one release would change them.
type Folders interface {
	// Prepare calls stopApp if their files must change, which puts them on trial until Decide.
	Prepare(_ context.Context, out io.Writer, stopApp func(reason string) error) error
	Decide(outcome furnish.Standing)
}

// Cache is the stack's Redis, which a release may need durable or volatile.
type Cache interface {
	Ensure(context.Context) error
	// GiveUpBrokenFile comes before a deploy's admission, which a cache that does not boot would fail.
	GiveUpBrokenFile(_ context.Context, next app.Release) error
	// PrepareFor calls stopApp if the cache must restart to become durable.
	PrepareFor(_ context.Context, next app.Release, stopApp func(reason string) error) error
	// Fit makes it what the current release wants.
	Fit(context.Context) error
}

// Deployer changes the release of one instance.
type Deployer struct{ stack Stack }

// New does not call the stack.
func New(stack Stack) *Deployer { return &Deployer{stack} }
