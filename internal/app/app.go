// Package app holds the vocabulary that every layer shares: a stack's identity,
// its three parts, and what a user deploys.
package app

import (
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"regexp"
	"strings"
)

// ID names one stack for ever. An app that is destroyed and deployed again under
// the same name gets a new ID, so nothing left of the old one can be taken for it.
type ID string

// NewID returns a fresh identity for the app called name.
func NewID(name string) ID {
	return ID(name + "." + strings.ToLower(rand.Text()[:12]))
}

// Name returns the name that the stack was deployed under.
func (id ID) Name() string {
	name, _, _ := strings.Cut(string(id), ".")
	return name
}

// Tenants have the upper half of the positive 32-bit uids.
const firstUID, uidCount = 1 << 30, 1 << 30

// NextUID returns the tenants' uid that follows another.
func NextUID(uid int) int { return firstUID + (uid+1)%uidCount }

// UID returns the user and group that the stack's processes run as, unless another stack
// on the node has the same. It is alike on every node, because a program may remember it.
func (id ID) UID() int {
	h := fnv.New32a()
	_, _ = h.Write([]byte(id))
	return firstUID + int(h.Sum32()>>2)
}

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// CheckName reports whether name can be an app's name, which is a DNS label.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("bad app name %q: use 1 to 63 lower-case letters, digits and inner hyphens", name)
	}
	return nil
}

// Part is one of the three programs of a stack.
type Part string

// The parts of a stack.
const (
	Web   Part = "app"
	DB    Part = "db"
	Cache Part = "cache"
)

// Parts lists every part.
var Parts = []Part{Web, DB, Cache}

// Durable lists the parts that have a replicated volume: /data, PostgreSQL's
// data directory, and the append-only file of a cache that is durable.
var Durable = []Part{Web, DB, Cache}

// State is where a stack, or one part of it, is in its life cycle.
type State string

// The states that status reports.
const (
	Asleep  State = "asleep"  // in an image
	Waking  State = "waking"  // being restored or booted
	Awake   State = "awake"   // running
	Saving  State = "saving"  // frozen and being written out
	Stopped State = "stopped" // not running and without an image: the next wake boots it
	Failing State = "failing" // a stack whose app has exited or is unwell, or with a part that cannot start
	Unknown State = "unknown" // only a node that does not answer could tell
)
