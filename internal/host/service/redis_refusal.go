package service

import "regexp"

// What Redis logs as it gives up on a file, and what shows that the machine is at fault instead.
var (
	redisRefusal = regexp.MustCompile(`Unknown command '.*' reading the append only file|Bad file format reading|Unexpected end of file reading|` +
		`truncated file is not the last|Invalid AOF manifest|The AOF file \S+ doesn't exist|` +
		`Can't handle RDB format version|Wrong RDB checksum|Internal error in RDB reading`)
	redisMishap = regexp.MustCompile(`Input/output error|Transport endpoint|connection abort|Cannot allocate|Out Of Memory|Too many open files`)
)

// RedisLastWords is a writer that keeps the end of a Redis's log.
type RedisLastWords struct{ tail []byte }

func (w *RedisLastWords) Write(text []byte) (int, error) {
	const kept = 8 << 10
	w.tail = append(w.tail[max(len(w.tail)-kept, 0):], text...)
	return len(text), nil
}

// RefuseFile reports whether Redis has ended over what its append-only file holds.
func (w *RedisLastWords) RefuseFile() bool {
	return redisRefusal.Match(w.tail) && !redisMishap.Match(w.tail)
}
