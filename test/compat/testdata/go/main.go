// A net/http server with a pgx pool and a long-lived child, which Go tracks by pidfd.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	boot := rand.Text()
	pool := must(pgxpool.New(context.Background(), os.Getenv("DATABASE_URL")+"&pool_max_conns=1"))
	cat := exec.Command("cat")
	toCat, fromCat := must(cat.StdinPipe()), bufio.NewReader(must(cat.StdoutPipe()))
	must(0, cat.Start())
	go func() { log.Fatal("cat ended: ", cat.Wait()) }()
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var count, session int
		must(0, pool.QueryRow(r.Context(), os.Getenv("VISIT")).Scan(&count, &session))
		must(fmt.Fprintln(toCat, rand.Text()))
		must(0, json.NewEncoder(w).Encode(map[string]any{
			"boot": boot, "worker": os.Getpid(), "now": time.Now().UnixMilli(),
			"token": must(fromCat.ReadString('\n')), "count": count, "session": session,
		}))
	})))
}
