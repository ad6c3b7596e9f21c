package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

func count(period time.Duration) *atomic.Int64 {
	var n atomic.Int64
	go func() {
		for range time.Tick(period) {
			n.Add(1)
		}
	}()
	return &n
}

func main() {
	began, fired, ticks := time.Now(), count(50*time.Second), count(time.Second)
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, int(time.Since(began).Seconds()), fired.Load(), ticks.Load())
	})))
}
