// Command server is the app of a chaos run. With the argument "migrate" it makes its tables.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"

	"tidewell/internal/lab/chaos/witness"
)

const poolSize = 8

type server struct {
	db      *pgxpool.Pool
	cache   *redis.Client
	ballast *ballast
	bulk    bulk
	boot    uint32
	serial  atomic.Int64
	// working is held for reading by each call.
	working sync.RWMutex
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	db, err := pgxpool.New(context.Background(), fmt.Sprint(os.Getenv("DATABASE_URL"), "&pool_max_conns=", poolSize))
	if err != nil {
		return err
	}
	table := bulk{db: db, rows: sizeIn(witness.DBVariable) / bulkRowBytes}
	if len(os.Args) > 1 && os.Args[1] == "migrate" {
		_, err := db.Exec(context.Background(), witness.Schema)
		return errors.Join(err, table.create(context.Background()))
	}
	options, err := redis.ParseURL(os.Getenv("REDIS_URL"))
	if err != nil {
		return err
	}
	options.PoolSize = poolSize
	memory, err := newBallast(sizeIn(witness.HeapVariable))
	if err != nil {
		return err
	}
	s := &server{db: db, cache: witness.NewCache(*options), ballast: memory, bulk: table, boot: rand.Uint32()}
	http.HandleFunc(witness.CallPath, s.call)
	http.HandleFunc(witness.SocketPath, s.socket)
	http.HandleFunc(witness.SchedulePath, s.due)
	http.HandleFunc(witness.AuditPath, s.audit)
	http.HandleFunc(witness.LastAuditPath, s.lastAudit)
	return http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil)
}

func sizeIn(variable string) (bytes int) {
	megabytes, _ := strconv.Atoi(os.Getenv(variable)) // none if unset
	return megabytes << 20
}

// arrive logs a request before anything is done about it.
func (s *server) arrive(a witness.Arrival) witness.Arrival {
	a.Boot, a.Serial = s.boot, s.serial.Add(1)
	fmt.Println(a)
	return a
}

func (s *server) call(w http.ResponseWriter, r *http.Request) {
	var request witness.Request
	decoder := json.NewDecoder(r.Body)
	if err := decoder.Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	reply := s.answer(request, io.MultiReader(decoder.Buffered(), r.Body))
	if reply.Error != "" {
		w.WriteHeader(http.StatusInternalServerError)
	}
	_ = json.NewEncoder(w).Encode(reply)
}

func (s *server) socket(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer conn.CloseNow() //nolint:errcheck // the client has left
	for {
		var request witness.Request
		if wsjson.Read(r.Context(), conn, &request) != nil || wsjson.Write(r.Context(), conn, s.answer(request, http.NoBody)) != nil {
			return
		}
	}
}

func (s *server) answer(request witness.Request, upload io.Reader) witness.Reply {
	s.working.RLock()
	defer s.working.RUnlock()
	arrival := s.arrive(witness.Arrival{ID: request.ID})
	damage, uploadErr := receive(upload, request)
	if !request.Op.IsJob() {
		time.Sleep(request.Lasts)
	}
	// The work goes on if the client leaves, so that a request that should not have come leaves its trace.
	reply, err := s.do(context.Background(), request)
	reply.Arrival, reply.Release = arrival, os.Getenv(witness.ReleaseVariable)
	reply.Damage += damage + s.ballast.stir()
	if err = errors.Join(uploadErr, err); err != nil {
		reply.Error = err.Error()
	}
	if request.CopyTo != "" {
		go sendCopy(request.CopyTo, reply)
	}
	return reply
}

func sendCopy(addr string, reply witness.Reply) {
	if conn, err := net.Dial("tcp", addr); err == nil {
		defer conn.Close()
		_ = json.NewEncoder(conn).Encode(reply)
	}
}

func (s *server) do(ctx context.Context, request witness.Request) (witness.Reply, error) {
	switch {
	case request.Op == witness.Read && s.bulk.rows > 0:
		damage, bulkErr := s.bulk.verify(ctx, rand.IntN(s.bulk.rows), 1)
		reply, err := witness.AskDB(ctx, s.db, request)
		reply.Damage = damage
		return reply, errors.Join(bulkErr, err)
	case request.Op.UsesDB():
		return witness.AskDB(ctx, s.db, request)
	case request.Op == witness.Fill:
		return fill(ctx)
	case request.Op.UsesCache():
		return witness.AskCache(ctx, s.cache, request)
	case request.Op == witness.Transact:
		return witness.AskTransaction(ctx, s.cache, request)
	case request.Op == witness.Draw:
		return s.draw(ctx, request)
	case request.Op.IsJob():
		return witness.Reply{}, s.takeJob(request)
	case request.Op == witness.StandInLine:
		standInLine()
		return witness.Reply{}, nil
	}
	return appendToFile(request.ID)
}

func (s *server) due(w http.ResponseWriter, r *http.Request) {
	due, err := time.Parse(time.RFC3339, r.Header.Get("Tidewell-Schedule"))
	if err == nil {
		a := s.arrive(witness.Arrival{Due: due.Unix()})
		_, err = s.db.Exec(context.WithoutCancel(r.Context()), "INSERT INTO fired VALUES ($1, $2, $3)", a.Boot, a.Serial, a.Due)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
