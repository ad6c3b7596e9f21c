// Package reference is the client of the reference stack in examples/reference.
// It draws requests, and checks each answer against what the seed says it must be.
package reference

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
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
	Seed string
}

// Env returns the variables that make the app hold d.
func (d Data) Env() map[string]string {
	return map[string]string{
		"SEED": d.Seed, "HEAP_MB": strconv.Itoa(d.HeapMB), "DB_MB": strconv.Itoa(d.DBMB), "CACHE_MB": strconv.Itoa(d.CacheMB),
	}
}

// digest returns the hash of some records of a stream, one after another.
func (d Data) digest(stream string, ids ...int) string {
	key := sha256.Sum256([]byte(d.Seed + "/" + stream))
	block, _ := aes.NewCipher(key[:16]) // fails only on a bad length
	sum := sha1.New()
	var counter [aes.BlockSize]byte
	var record [recordBytes]byte
	for _, id := range ids {
		binary.BigEndian.PutUint64(counter[8:], uint64(id)*recordBytes/aes.BlockSize)
		clear(record[:])
		cipher.NewCTR(block, counter[:]).XORKeyStream(record[:], record[:])
		sum.Write(record[:])
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// Visit is one request: it checks heap records, reads a cache key and a row, and commits a row.
type Visit struct {
	Nonce int64 // the row that it commits

	route, set, key, row int
	drawn                []int
}

// Draw returns a visit to a route's usual fixed records, and to some fresh ones.
func (d Data) Draw(route, fresh int) Visit {
	v := Visit{Nonce: rand.Int64N(1 << 53), route: route, key: rand.IntN(d.CacheMB * recordsPerMB), row: rand.IntN(d.DBMB * recordsPerMB)}
	for range fresh {
		v.drawn = append(v.drawn, rand.IntN(d.share()))
	}
	return v
}

// DrawUnseen returns a visit to one of the routes after the first, with fixed
// records that are new too. So a stack never runs out of routes that it has not seen.
func (d Data) DrawUnseen(fresh int) Visit {
	v := d.Draw(1+rand.IntN(Routes-1), fresh)
	v.set = rand.IntN(d.share())
	return v
}

func (d Data) share() int { return d.HeapMB * recordsPerMB / Routes }

// Path returns what to POST to.
func (v Visit) Path() string {
	ids := make([]string, len(v.drawn))
	for i, id := range v.drawn {
		ids[i] = strconv.Itoa(id)
	}
	return fmt.Sprintf("/route/%d?set=%d&key=%d&row=%d&nonce=%d&ids=%s", v.route, v.set, v.key, v.row, v.Nonce, strings.Join(ids, ","))
}

// Answer is the body of any response.
type Answer struct {
	Heap   string  `json:"heap"`
	Cache  string  `json:"cache"` // empty if the key is missing
	Row    string  `json:"row"`
	Nonces []int64 `json:"nonces"`
	Boot   string  `json:"boot"` // new for each start of the app
	BootMS float64 `json:"boot_ms"`
}

func (d Data) heapRecords(v Visit) []int {
	base := v.route * d.share()
	ids := make([]int, 0, fixedRecords+len(v.drawn))
	for i := range fixedRecords {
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
	case a.Row != d.digest("db", v.row):
		return fmt.Errorf("wrong row %d", v.row)
	case a.Cache == "" && cacheMayBeEmpty:
		return nil
	case a.Cache != d.digest("cache", v.key):
		return fmt.Errorf("cache key %d is missing or wrong", v.key)
	}
	return nil
}
