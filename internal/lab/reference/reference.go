// Package reference is the client of the reference stack in examples/reference.
// It draws requests, and checks each answer against what the seed says it must be.
package reference

import (
	"cmp"
	"crypto/sha1"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Routes is how many routes the app has, each with its own part of the heap.
const Routes = 8

const (
	fixedRecords = 200
	fixedStride  = 2654435761
	recordsPerMB = 1024
	recordBytes  = 896
	workers      = 3 // of a forked app
)

// Size is how much live data a stack holds.
type Size struct {
	HeapMB  int `json:"heap_mb"`
	DBMB    int `json:"db_mb"`
	CacheMB int `json:"cache_mb"`
}

// Data is all that a stack holds at first.
type Data struct {
	Size
	Kind
	Seed string
}

// Env returns the variables that make the app hold d.
func (d Data) Env() map[string]string {
	env := map[string]string{
		"SEED": d.Seed, "HEAP_MB": strconv.Itoa(d.HeapMB), "DB_MB": strconv.Itoa(d.DBMB), "CACHE_MB": strconv.Itoa(d.CacheMB),
		"HEAP": cmp.Or(d.Heap, "bytes"), "WORDS": strings.Join(Words, " "), "ENTRIES": strconv.Itoa(entries[d.Runtime]),
	}
	if d.Forked {
		env["WORKERS"] = strconv.Itoa(workers)
	}
	return env
}

// MemoryBytes returns a limit that leaves the app room, even if each worker has a heap of its own.
func (d Data) MemoryBytes() int64 {
	heaps := int64(2)
	if d.Forked {
		heaps += workers
	}
	return int64(d.HeapMB)*heaps<<20 + 512<<20
}

// digest returns the hash of some records of a stream, one after another.
func (d Data) digest(stream string, ids ...int) string {
	record, sum, kind := d.stream(stream), sha1.New(), Kind{}
	if stream == "heap" {
		kind = d.Kind
	}
	for _, id := range ids {
		sum.Write(kind.content(record(id)))
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// Sweep is a way to go through the whole heap.
type Sweep string

// The sweeps.
const (
	Read    Sweep = "read"    // add up a little of every object
	Collect Sweep = "collect" // run the runtime's full collection
)

// Visit is one request: it checks heap records, reads a cache key and a row, and commits a row.
type Visit struct {
	Nonce int64 // the row that it commits
	Sweep Sweep // comes first, if any

	route, set, fixed, key, row int
	drawn                       []int
}

// Draw returns a visit to a route's usual fixed records, and to some fresh ones. Its nonce is new whatever the dice show.
func (d Data) Draw(dice *rand.Rand, route, fresh int) Visit {
	v := Visit{Nonce: 1 + rand.Int64N(1<<53-1), route: route, fixed: fixedRecords, key: dice.IntN(d.CacheMB * recordsPerMB), row: dice.IntN(d.DBMB * recordsPerMB)}
	for range fresh {
		v.drawn = append(v.drawn, dice.IntN(d.share()))
	}
	return v
}

// DrawUnseen returns a visit to one of the routes after the first, with fixed
// records that are new too. So a stack never runs out of routes that it has not seen.
func (d Data) DrawUnseen(dice *rand.Rand, fresh int) Visit {
	v := d.Draw(dice, 1+dice.IntN(Routes-1), fresh)
	v.set = dice.IntN(d.share())
	return v
}

// footprints are the fixed records of each route, where routes differ.
var footprints = [Routes]int{200, 20, 600, 60, 2000, 200, 20, 200}

// DrawVaried is Draw for routes whose footprints range over two orders of magnitude. The last never uses the same records twice.
func (d Data) DrawVaried(dice *rand.Rand, route int) Visit {
	v := d.Draw(dice, route, footprints[route]/6)
	if v.fixed = footprints[route]; route == Routes-1 {
		v.set = dice.IntN(d.share())
	}
	return v
}

func (d Data) share() int { return d.HeapMB * recordsPerMB / Routes }

// Route names the visits that do the same work.
func (v Visit) Route() string {
	return cmp.Or(string(v.Sweep), fmt.Sprintf("route %d, %d records", v.route, v.fixed+len(v.drawn)))
}

// Path returns what to POST to.
func (v Visit) Path() string {
	ids := make([]string, len(v.drawn))
	for i, id := range v.drawn {
		ids[i] = strconv.Itoa(id)
	}
	return fmt.Sprintf("/route/%d?sweep=%s&set=%d&fixed=%d&key=%d&row=%d&nonce=%d&ids=%s",
		v.route, v.Sweep, v.set, v.fixed, v.key, v.row, v.Nonce, strings.Join(ids, ","))
}

// Answer is the body of any response.
type Answer struct {
	Heap   string  `json:"heap"`
	Cache  string  `json:"cache"` // empty if the key is missing
	Row    string  `json:"row"`
	Sum    int64   `json:"sum"` // of a sweep that reads
	Nonces []int64 `json:"nonces"`
	Boot   string  `json:"boot"` // new for each start of the app
	BootMS float64 `json:"boot_ms"`
}

func (d Data) heapRecords(v Visit) []int {
	base := v.route * d.share()
	ids := make([]int, 0, v.fixed+len(v.drawn))
	for i := range v.fixed {
		ids = append(ids, base+(v.set+i*fixedStride)%d.share())
	}
	for _, id := range v.drawn {
		ids = append(ids, base+id)
	}
	return ids
}

// Check reports what is wrong with the answer to v. An empty cache is right only after a cold start.
func (d Data) Check(v Visit, a Answer, cacheMayBeEmpty bool) error {
	switch {
	case a.Heap != d.digest("heap", d.heapRecords(v)...):
		return fmt.Errorf("wrong heap records on route %d", v.route)
	case v.Sweep == Read && a.Sum != d.weight():
		return errors.New("wrong sum over the heap")
	case a.Row != d.digest("db", v.row):
		return fmt.Errorf("wrong row %d", v.row)
	case a.Cache == "" && cacheMayBeEmpty:
		return nil
	case a.Cache != d.digest("cache", v.key):
		return fmt.Errorf("cache key %d is missing or wrong", v.key)
	}
	return nil
}

// WithSet returns the visit with other fixed records.
func (v Visit) WithSet(set int) Visit {
	v.set = set
	return v
}
