package service

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
)

const (
	// maxWALBytes bounds the recovery that a cold start must do.
	maxWALBytes = 256 << 20
	// catalogOverdraftBytes is well above the WAL, which may already have passed the limit.
	catalogOverdraftBytes = 4 * maxWALBytes
	emptyRelationBytes    = 32 << 10 // TRUNCATE writes an empty index of each kind

	firstUserRelation               = 16384
	largeObjects, largeObjectsIndex = 2613, 2683
)

// dataFile matches a segment of a table or index, with its number, or a temporary file of a query or its workers.
var dataFile = regexp.MustCompile(`^(?:t\d+_)?([1-9]\d{3,9})(?:\.\d+)?$|^pgsql_tmp|^(?:[io]\d+of\d+\.p)?\d+\.\d+$`)

// maxWALSetting leaves most of a small volume to the data.
func maxWALSetting(diskBytes int64) string {
	return fmt.Sprintf("max_wal_size=%dMB", min(cmp.Or(diskBytes/4, maxWALBytes), maxWALBytes)>>20)
}

// PostgresOverdraft says by how much a file may take its volume past the limits. Only the
// tenant's data stops at them. What the server needs to log in, read, delete and vacuum goes on.
func PostgresOverdraft(name string, sizeBytes uint64) int64 {
	match := dataFile.FindStringSubmatch(name)
	if match == nil {
		return math.MaxInt64 // the WAL and the like, which the server bounds itself
	}
	relation, err := strconv.Atoi(match[1])
	isCatalog := err == nil && relation < firstUserRelation && relation != largeObjects && relation != largeObjectsIndex
	if isCatalog || sizeBytes <= emptyRelationBytes {
		return catalogOverdraftBytes
	}
	return 0
}
