// Command go is the reference app in Go. ../README.md describes it.
package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

const (
	routes       = 8
	recordsPerMB = 1024
	recordBytes  = 896
	batchRecords = 1024
)

type answer struct {
	Heap   string  `json:"heap,omitempty"`
	Cache  string  `json:"cache,omitempty"`
	Row    string  `json:"row,omitempty"`
	Sum    int     `json:"sum,omitempty"`
	Nonces []int64 `json:"nonces,omitempty"`
	Boot   string  `json:"boot"`
	BootMS int64   `json:"boot_ms"`
}

type server struct {
	db      *pgxpool.Pool
	cache   *redis.Client
	records []record
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // the benchmark's client notices a wrong answer
	return n
}

// batches yields one stream's records, a batch at a time, with the number of the first.
func batches(stream, sizeMB string) iter.Seq2[int, [][]byte] {
	return func(yield func(int, [][]byte) bool) {
		key := sha256.Sum256([]byte(os.Getenv("SEED") + "/" + stream))
		block, _ := aes.NewCipher(key[:16]) // fails only on a bad length
		random := cipher.NewCTR(block, make([]byte, aes.BlockSize))
		batch := make([][]byte, batchRecords)
		for first := 0; first < number(sizeMB)*recordsPerMB; first += batchRecords {
			for i := range batch {
				batch[i] = append(batch[i][:0], make([]byte, recordBytes)...)
				random.XORKeyStream(batch[i], batch[i])
			}
			if !yield(first, batch) {
				return
			}
		}
	}
}

func digest(data []byte) string {
	if data == nil {
		return ""
	}
	return fmt.Sprintf("%x", sha1.Sum(data))
}

func (s *server) seedDatabase(ctx context.Context) error {
	_, err := s.db.Exec(ctx, `CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, body bytea NOT NULL);
		CREATE TABLE IF NOT EXISTS visits (id bigserial PRIMARY KEY, nonce bigint NOT NULL)`)
	if err != nil {
		return err
	}
	// Only append, and only before the first visit, so that a lost row stays lost.
	if err := s.db.QueryRow(ctx, "SELECT FROM visits LIMIT 1").Scan(); !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	var last int
	if err := s.db.QueryRow(ctx, "SELECT coalesce(max(id), -1) FROM items").Scan(&last); err != nil {
		return err
	}
	for first, batch := range batches("db", os.Getenv("DB_MB")) {
		if first <= last {
			continue
		}
		const insert = "INSERT INTO items SELECT $1 + i - 1, body FROM unnest($2::bytea[]) WITH ORDINALITY AS u (body, i) ON CONFLICT DO NOTHING"
		if _, err := s.db.Exec(ctx, insert, first, batch); err != nil {
			return err
		}
	}
	if _, err := s.db.Exec(ctx, "VACUUM ANALYZE items"); err != nil {
		return err
	}
	_, err = s.db.Exec(ctx, "CHECKPOINT")
	return err
}

func (s *server) seed(r *http.Request, _ *answer) error {
	ctx := r.Context()
	if err := s.seedDatabase(ctx); err != nil {
		return err
	}
	lastKey := fmt.Sprint("item:", number(os.Getenv("CACHE_MB"))*recordsPerMB-1)
	if keys, err := s.cache.Exists(ctx, lastKey).Result(); err != nil || keys > 0 {
		return err
	}
	for first, batch := range batches("cache", os.Getenv("CACHE_MB")) {
		var pairs []any
		for i, data := range batch {
			pairs = append(pairs, fmt.Sprint("item:", first+i), data)
		}
		if err := s.cache.MSet(ctx, pairs...).Err(); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) visit(r *http.Request, a *answer) error {
	ctx, query := r.Context(), r.URL.Query()
	switch query.Get("sweep") {
	case "collect":
		runtime.GC()
	case "read":
		for _, record := range s.records {
			a.Sum += record.weight()
		}
	}
	share := len(s.records) / routes
	part := s.records[number(r.PathValue("route"))*share:][:share]
	heap := sha1.New()
	for i := range number(query.Get("fixed")) {
		heap.Write(part[(number(query.Get("set"))+i*2654435761)%share].content())
	}
	for id := range strings.SplitSeq(query.Get("ids"), ",") {
		heap.Write(part[number(id)].content())
	}
	cached, err := s.cache.Get(ctx, "item:"+query.Get("key")).Bytes()
	if errors.Is(err, redis.Nil) {
		cached = nil
	} else if err != nil {
		return err
	}
	var row []byte
	if err := s.db.QueryRow(ctx, "SELECT body FROM items WHERE id = $1", number(query.Get("row"))).Scan(&row); err != nil {
		return err
	}
	a.Heap, a.Cache, a.Row = fmt.Sprintf("%x", heap.Sum(nil)), digest(cached), digest(row)
	_, err = s.db.Exec(ctx, "INSERT INTO visits (nonce) VALUES ($1)", number(query.Get("nonce")))
	return err
}

func (s *server) audit(r *http.Request, a *answer) error {
	return s.db.QueryRow(r.Context(), "SELECT array_agg(nonce) FROM visits").Scan(&a.Nonces)
}

func main() {
	started := time.Now()
	db, dbErr := pgxpool.New(context.Background(), os.Getenv("DATABASE_URL"))
	cacheOptions, cacheErr := redis.ParseURL(os.Getenv("REDIS_URL"))
	if err := errors.Join(dbErr, cacheErr); err != nil {
		log.Fatal(err)
	}
	s := &server{db: db, cache: redis.NewClient(cacheOptions)}
	for _, batch := range batches("heap", os.Getenv("HEAP_MB")) {
		for _, data := range batch {
			s.records = append(s.records, newRecord(data))
		}
	}
	identity := answer{Boot: rand.Text(), BootMS: time.Since(started).Milliseconds()}
	for pattern, handler := range map[string]func(*http.Request, *answer) error{
		"/route/{route}": s.visit,
		"POST /seed":     s.seed,
		"GET /audit":     s.audit,
		"GET /ping":      func(*http.Request, *answer) error { return nil },
	} {
		http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			a := identity
			if err := handler(r, &a); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			} else {
				_ = json.NewEncoder(w).Encode(a)
			}
		})
	}
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil))
}
