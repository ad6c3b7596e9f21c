// Package plan says how a folder of source becomes a release. The client works a plan out, and a node carries it out.
package plan

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/Masterminds/semver/v3"
)

// Where a build keeps what is not the app's own, within the app's folder.
const (
	OwnFolder = ".tidewell"
	// CacheFolder is in no release. The package managers' downloads in it last from one build to the next.
	CacheFolder = OwnFolder + "/cache"
)

// RuntimeNames lists the runtimes that a node can provide.
var RuntimeNames = []string{"node", "python", "ruby", "go"}

// Plan is one build. Its paths are relative to the app's folder.
type Plan struct {
	Runtimes []Runtime `json:"runtimes,omitempty"`
	// Path has folders to put in front of PATH, as the steps see them.
	Path []string `json:"path,omitempty"`
	// Env yields to the operator's variables for builds, and those to the app's.
	Env   map[string]string `json:"env,omitempty"`
	Steps []Step            `json:"steps,omitempty"`

	// Installed and Inputs come from clients of earlier releases, and are ignored: every build installs anew.
	Installed []string `json:"installed,omitempty"`
	Inputs    string   `json:"inputs,omitempty"`
	// Caches are folders that last from one build to the next, and are in no release.
	Caches []string `json:"caches,omitempty"`
	// Writable are folders that the release must have, whatever the steps remove.
	Writable []string `json:"writable,omitempty"`
	// Publish, if given, makes the release of one folder alone: the first of these, which may be patterns, with an index.html.
	Publish []string `json:"publish,omitempty"`
}

// Runtime asks for an interpreter or a compiler.
type Runtime struct {
	Name string `json:"name"`
	// Want is a range of versions in npm's notation, and AskedIn the file that gives it. Empty takes any.
	Want    string `json:"want,omitempty"`
	AskedIn string `json:"asked_in,omitempty"`
	// Prefer is a range that goes first among those.
	Prefer string `json:"prefer,omitempty"`
	// BuildOnly leaves it out of the release.
	BuildOnly bool `json:"build_only,omitempty"`
}

// Folder returns where a runtime is, unless it is the node's own.
func (r Runtime) Folder() string { return OwnFolder + "/" + r.Name }

// When is a step's condition, from a client of an earlier release.
type When string

// IfReused marks a step for packages that were kept. None are, so it never runs.
const IfReused When = "reused"

// Step is one line for the shell.
type Step struct {
	Title   string `json:"title"`
	Command string `json:"command"`
	// Argv, if given, is run in its place.
	Argv []string `json:"-"`
	// Advice follows the error of a step that has failed.
	Advice string `json:"advice,omitempty"`
	When   When   `json:"when,omitempty"`
}

// BuildTitle is that of a step that runs the app's own build. All others fetch or prepare.
const BuildTitle = "Build"

// StaleLock is in the Advice that is given only if the step has complained of its lock file.
const StaleLock = "is broken or out of date"

const maxItems = 32

// Check reports what no node could carry out.
func (p Plan) Check() error {
	folders := slices.Concat(p.Installed, p.Caches, p.Writable, p.Publish)
	if len(p.Steps) > maxItems || len(folders) > maxItems || len(p.Runtimes) > len(RuntimeNames) {
		return fmt.Errorf("a build has up to %d steps, as many folders, and one runtime of each kind", maxItems)
	}
	for _, folder := range folders {
		if !filepath.IsLocal(folder) || path.Clean(folder) != folder {
			return fmt.Errorf("bad folder %.100q: give a plain path within the app's", folder)
		}
	}
	for _, folder := range p.Caches {
		if top, _, _ := strings.Cut(folder, "/"); top == "." || top == OwnFolder {
			return fmt.Errorf("bad cache %.100q: give a folder within the app's, and outside %s", folder, OwnFolder)
		}
	}
	for _, r := range p.Runtimes {
		if !slices.Contains(RuntimeNames, r.Name) {
			return fmt.Errorf("unknown runtime %.40q: use one of %v", r.Name, RuntimeNames)
		}
		for _, versions := range []string{r.Want, r.Prefer} {
			if _, err := semver.NewConstraint(versions); versions != "" && err != nil {
				return fmt.Errorf("%s asks for %s %.60q, which is no version: write numbers, such as 22 or 3.13", r.AskedIn, r.Name, versions)
			}
		}
	}
	return nil
}

// Includes reports whether a version is in a range. All are in the empty one.
func Includes(versions string, version *semver.Version) bool {
	constraint, err := semver.NewConstraint(versions)
	return versions == "" || err == nil && constraint.Check(version)
}
