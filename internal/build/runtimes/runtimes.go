// Package runtimes finds the version of Node, Python, Ruby or Go that a build asks for. One that
// is not the node's own is fetched once, checked against its source's digest, and kept as a bundle.
package runtimes

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/Masterminds/semver/v3"
	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/build/plan"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/bundle"
)

const (
	listTimeout, listLife = time.Minute, time.Hour
	// unusedLife is how long a runtime that no release has is kept for builds.
	unusedLife = 30 * 24 * time.Hour
)

// ownVersion prints the version of the node's own runtime, and fails if that could install no package.
var ownVersion = map[string]string{
	"node":   `command -v npm >/dev/null && node --version`,
	"python": `python3 -c 'import ensurepip, platform; print(platform.python_version())'`,
	"ruby":   `command -v bundle >/dev/null && ruby -e 'print RUBY_VERSION'`,
	"go":     `PATH=/usr/local/go/bin:$PATH go env GOVERSION | sed 's/^go//; s/[- ].*//'`,
}

// Runtime is one that a build can use.
type Runtime struct {
	Version *semver.Version
	// Bundle is empty for the node's own.
	Bundle string
}

// offer is a version that can be had: the node's own, one that has been fetched, or one at a location.
type offer struct {
	Runtime
	location string
	// sha256 returns the digest of what is at the location.
	sha256 func(context.Context) (string, error)
}

// Store holds one node's runtimes.
type Store struct {
	// dir has a file NAME-VERSION for each fetched one, with its bundle's digest, as old as its last use.
	dir     string
	source  string
	makers  map[string]catalog
	bundles *bundle.Store
	listed  *expirable.LRU[string, []offer]
	fetches singleflight.Group
}

// Open returns a store that fetches from source, a folder or URL with a SHA256SUMS, or from the runtimes' makers if that is empty.
func Open(dir, source string, bundles *bundle.Store) (*Store, error) {
	s := &Store{dir: dir, source: source, makers: makers, bundles: bundles, listed: expirable.NewLRU[string, []offer](0, nil, listLife)}
	return s, os.MkdirAll(dir, 0o700)
}

// Provide returns the newest version that is wanted. An operator's source goes before the node's own
// runtime, and that before the makers', so that nobody outside is asked without need.
func (s *Store) Provide(ctx context.Context, want plan.Runtime, out io.Writer) (Runtime, error) {
	own := s.own(ctx, want.Name)
	if best, ok := choose(own, want); ok && s.source == "" {
		return best.Runtime, nil
	}
	listed, listErr := s.list(ctx, want.Name)
	offers := append(s.fetched(want.Name), listed...) // the first of equals is chosen
	best, ok := choose(offers, want)
	if !ok {
		best, ok = choose(own, want)
	}
	if !ok {
		return Runtime{}, refuse(want, append(offers, own...), listErr)
	}
	if best.location != "" {
		fmt.Fprintf(out, "Fetching %s %s\n", want.Name, best.Version)
		return s.fetchOnce(ctx, want.Name, best)
	}
	_ = os.Chtimes(s.record(want.Name, best.Version), time.Now(), time.Now()) // the node's own has none
	return best.Runtime, nil
}

func choose(offers []offer, want plan.Runtime) (offer, bool) {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return !plan.Includes(want.Want, o.Version) })
	if slices.ContainsFunc(offers, func(o offer) bool { return plan.Includes(want.Prefer, o.Version) }) {
		offers = slices.DeleteFunc(offers, func(o offer) bool { return !plan.Includes(want.Prefer, o.Version) })
	}
	if len(offers) == 0 {
		return offer{}, false
	}
	return slices.MaxFunc(offers, func(a, b offer) int { return a.Version.Compare(b.Version) }), true
}

func refuse(want plan.Runtime, offers []offer, listErr error) error {
	const mostNamed = 8
	slices.SortFunc(offers, func(a, b offer) int { return b.Version.Compare(a.Version) })
	offers = slices.CompactFunc(offers, func(a, b offer) bool {
		return a.Version.Major() == b.Version.Major() && (want.Name == "node" || a.Version.Minor() == b.Version.Minor())
	})
	var versions []string
	for _, o := range offers[:min(len(offers), mostNamed)] {
		versions = append(versions, o.Version.String())
	}
	err := fmt.Errorf("%s asks for %s, and this cluster has %s: ask for another version, or have the operator add it with --runtime-source",
		cmp.Or(want.AskedIn, "the app"), strings.TrimSpace(want.Name+" "+want.Want), cmp.Or(strings.Join(versions, ", "), "none"))
	if listErr != nil {
		return fmt.Errorf("%w (the source of runtimes did not answer: %w)", err, listErr)
	}
	return err
}

func (s *Store) own(ctx context.Context, name string) []offer {
	probe := exec.CommandContext(ctx, "/bin/sh", "-c", ownVersion[name])
	probe.Dir, probe.Env = "/", []string{"PATH=" + service.SystemPath, "GOTOOLCHAIN=local"}
	printed, err := probe.Output()
	version, parseErr := semver.NewVersion(strings.TrimSpace(string(printed)))
	if err != nil || parseErr != nil {
		return nil
	}
	return []offer{{Runtime: Runtime{Version: version}}}
}

func (s *Store) list(ctx context.Context, name string) ([]offer, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if s.source != "" {
		return listSums(ctx, s.source, name)
	} else if offers, ok := s.listed.Get(name); ok {
		return offers, nil
	}
	offers, err := s.makers[name].list(ctx, s.makers[name].index)
	if err == nil {
		s.listed.Add(name, offers)
	}
	return offers, err
}

func (s *Store) record(name string, version *semver.Version) string {
	return filepath.Join(s.dir, name+"-"+version.String())
}

// fetched also puts off the collection of those bundles.
func (s *Store) fetched(name string) (offers []offer) {
	records, _ := os.ReadDir(s.dir)
	for _, record := range records {
		number, isOne := strings.CutPrefix(record.Name(), name+"-")
		version, err := semver.NewVersion(number)
		if !isOne || err != nil {
			continue
		}
		digest, _ := os.ReadFile(s.record(name, version))
		if _, ok := s.bundles.Dir(string(digest)); ok {
			offers = append(offers, offer{Runtime: Runtime{version, string(digest)}})
		}
	}
	return offers
}

// Sweep keeps the runtimes that builds use from being collected, and forgets the others. It is due more often than bundle.Grace.
func (s *Store) Sweep() {
	for _, name := range plan.RuntimeNames {
		for _, o := range s.fetched(name) {
			if info, err := os.Stat(s.record(name, o.Version)); err == nil && time.Since(info.ModTime()) > unusedLife {
				_ = os.Remove(s.record(name, o.Version)) // the next sweep tries again
			}
		}
	}
}
