package witness

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
)

// Schema has no unique key on writes, jobs or fired, so that a repeat shows.
const Schema = `
CREATE TABLE IF NOT EXISTS counters (key bigint PRIMARY KEY, count bigint NOT NULL, last bigint NOT NULL);
CREATE TABLE IF NOT EXISTS writes (id bigint NOT NULL, key bigint NOT NULL, count bigint NOT NULL, filler text NOT NULL);
CREATE INDEX IF NOT EXISTS writes_by_id ON writes (id);
CREATE TABLE IF NOT EXISTS jobs (id bigint NOT NULL, took bigint NOT NULL);
CREATE TABLE IF NOT EXISTS fired (boot bigint NOT NULL, serial bigint NOT NULL, due bigint NOT NULL)`

const (
	writeSQL = `
WITH advanced AS (
	INSERT INTO counters VALUES ($1, 1, $2)
	ON CONFLICT (key) DO UPDATE SET count = counters.count + 1, last = $2 RETURNING count)
INSERT INTO writes SELECT $2, $1, count, repeat(md5($2::bigint::text), 8) FROM advanced RETURNING count, id`
	readSQL = `SELECT count, last FROM counters WHERE key = $1`
	// RowsSQL selects the fields of every Row.
	RowsSQL = `SELECT id, key, count, filler <> repeat(md5(id::text), 8) FROM writes`
)

// Querier is a connection or a pool.
type Querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// AskDB does a Write or a Read.
func AskDB(ctx context.Context, db Querier, r Request) (reply Reply, err error) {
	if r.Op == Write {
		err = db.QueryRow(ctx, writeSQL, r.Key, r.ID).Scan(&reply.Count, &reply.Last)
	} else if err = db.QueryRow(ctx, readSQL, r.Key).Scan(&reply.Count, &reply.Last); errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return reply, err
}

// cacheScript takes a request's ID and how much to add. Each write also fills one of 1,024
// slots, and each call compares an earlier slot with what it must hold.
const cacheScript = `
local id, step = tonumber(ARGV[1]), tonumber(ARGV[2])
local function filler(n) return string.rep(n .. ';', 400) end
redis.call('SETNX', 'filling', id)
local count = tonumber(redis.call('GET', 'count') or 0)
if step > 0 then
	count = redis.call('INCR', 'count')
	redis.call('SET', 'slot' .. count % 1024, filler(count))
end
local earlier, damaged = count - id % 1024, 0
if earlier > 0 and redis.call('GET', 'slot' .. earlier % 1024) ~= filler(earlier) then damaged = earlier end
return {tonumber(redis.call('GET', 'filling')), count, damaged}`

// AskCache does a CacheWrite or a CacheRead.
func AskCache(ctx context.Context, cache *redis.Client, r Request) (Reply, error) {
	step := 0
	if r.Op == CacheWrite {
		step = 1
	}
	values, err := cache.Eval(ctx, cacheScript, nil, r.ID, step).Int64Slice()
	if err != nil {
		return Reply{}, err
	}
	reply := Reply{Filling: values[0], Count: values[1]}
	if values[2] != 0 {
		reply.Damage = fmt.Sprintf("the cache's slot for write %d is wrong", values[2])
	}
	return reply, nil
}

// AskTransaction does a Transact: it advances two counters, and between them stores the padding.
func AskTransaction(ctx context.Context, cache *redis.Client, r Request) (Reply, error) {
	padding := make([]byte, r.PadBytes)
	_, _ = rand.Read(padding) // zeros take no room in the log, and so never tear
	both := cache.TxPipeline()
	first := both.Incr(ctx, "first")
	both.Set(ctx, "padding", padding, 0)
	second := both.Incr(ctx, "second")
	_, err := both.Exec(ctx)
	return Reply{Count: first.Val(), Twin: second.Val()}, err
}

// NewCache returns a client that never repeats a command and sets no time limit of its own.
func NewCache(options redis.Options) *redis.Client {
	options.MaxRetries, options.ContextTimeoutEnabled = -1, true
	options.ReadTimeout, options.WriteTimeout = time.Hour, time.Hour
	options.Protocol, options.DisableIdentity = 2, true
	return redis.NewClient(&options)
}

// An entry has a mark at each end, because a crash may leave part of one that was never synced.
var appendedEntry = regexp.MustCompile(`<(\d+)>`)

// ParseAppended returns the requests that the file of Append names.
func ParseAppended(text []byte) (ids []int64) {
	for _, match := range appendedEntry.FindAllSubmatch(text, -1) {
		id, _ := strconv.ParseInt(string(match[1]), 10, 64) // digits
		ids = append(ids, id)
	}
	return ids
}
