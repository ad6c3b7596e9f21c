package service

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// maxWALBytes bounds the recovery that a cold start must do.
const maxWALBytes = 256 << 20

// WALFolder is that of the app's database, in its volume. An import leaves more there than it can foresee, until a checkpoint.
const WALFolder = "pg/pg_wal"

// All overdrafts draw on one account, so what a full database needs more goes on for longer.
const (
	// Any relation may grow a little: VACUUM extends a BRIN index, and ANALYZE a catalog that has lost its number.
	growthBytes, growthOverdraft = 512 << 10, 12 << 20
	// A trigger on DELETE may notify.
	notifyOverdraft = 16 << 20
	// TRUNCATE writes an empty index of each kind. A B-tree is one page, and a hash index a dozen.
	emptyIndexBytes, emptyIndexOverdraft = 128 << 10, 20 << 20
	pageBytes, onePageOverdraft          = 8 << 10, 32 << 20

	// A catalog that keeps growing holds the tenant's definitions. It stops early, which leaves the rest to the others.
	swellingCatalogOverdraft, catalogOverdraft = 48 << 20, 256 << 20
	// The server cannot go on without its records of transactions.
	serverOverdraft = 1 << 30
)

const (
	firstUserRelation               = 16384
	largeObjects, largeObjectsIndex = 2613, 2683
)

// relationFile matches a segment of a table or index, with its number, and a map's suffix if it is one.
var relationFile = regexp.MustCompile(`^(?:t\d+_)?(\d+)(_fsm|_vm)?(?:_init)?(?:\.\d+)?$`)

// ClassifyRelation reports whether a file of the volume belongs to a table or an index, and whether the app has made that.
func ClassifyRelation(file string) (isRelation, isOfApp bool) {
	relation := relationFile.FindStringSubmatch(path.Base(file))
	if relation == nil || !strings.Contains(file, "/base/") && !strings.Contains(file, "/global/") {
		return false, false
	}
	number, _ := strconv.ParseUint(relation[1], 10, 64)
	return true, number >= firstUserRelation
}

// maxWALSetting leaves most of a small volume to the data.
func maxWALSetting(diskBytes int64) string {
	return fmt.Sprintf("max_wal_size=%dMB", min(cmp.Or(diskBytes/4, maxWALBytes), maxWALBytes)>>20)
}

// PostgresOverdraft is the volume.Overdraft of a database. Only the tenant's data stops at the
// limits. What the server needs to log in, read, delete and vacuum goes on.
func PostgresOverdraft(file string, sizeBytes, grownBytes uint64, beside func(name string) []byte) int64 {
	_, inCluster, _ := strings.Cut(file, "/")
	folder, _, _ := strings.Cut(inCluster, "/")
	relation := relationFile.FindStringSubmatch(path.Base(file))
	switch {
	case folder == "pg_wal":
		return math.MaxInt64 // refusing it stops the server, and checkpoints bound it
	case folder == "pg_notify":
		return notifyOverdraft
	case strings.Contains(inCluster, "/pgsql_tmp/"):
		return smallFileOverdraft(sizeBytes)
	case relation == nil || folder != "base" && folder != "global":
		return serverOverdraft
	case relation[2] != "":
		return catalogOverdraft
	case folder == "global" || isCatalog(relation[1], beside):
		if grownBytes > growthBytes {
			return swellingCatalogOverdraft
		}
		return catalogOverdraft
	case grownBytes <= growthBytes:
		return max(growthOverdraft, smallFileOverdraft(sizeBytes))
	}
	return smallFileOverdraft(sizeBytes)
}

func smallFileOverdraft(sizeBytes uint64) int64 {
	switch {
	case sizeBytes <= pageBytes:
		return onePageOverdraft
	case sizeBytes <= emptyIndexBytes:
		return emptyIndexOverdraft
	}
	return 0
}

// isCatalog knows a catalog by its low number. VACUUM FULL gives them high ones, but the server then
// lists those that matter most in a map: a magic number, a count, and pairs of an OID and a file's number.
func isCatalog(fileNumber string, beside func(name string) []byte) bool {
	number, _ := strconv.ParseUint(fileNumber, 10, 64) // too long a one is no catalog's
	if number < firstUserRelation {
		return number != largeObjects && number != largeObjectsIndex
	}
	mapped, word := beside("pg_filenode.map"), binary.NativeEndian.Uint32
	for i := 0; 16+8*i <= len(mapped) && i < int(word(mapped[4:])); i++ {
		if uint64(word(mapped[12+8*i:])) == number {
			return true
		}
	}
	return false
}
