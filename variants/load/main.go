// load sends requests as the awake scenario does, and prints the rate and the CPU of the given processes.
package main

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func cpu(pid string) float64 {
	b, _ := os.ReadFile("/proc/" + pid + "/stat")
	f := strings.Fields(string(b))
	u, _ := strconv.ParseFloat(f[13], 64)
	s, _ := strconv.ParseFloat(f[14], 64)
	return (u + s) * 1e4
}
func main() {
	base := flag.Int("base", 25000, "")
	c := flag.Int("c", 32, "")
	d := flag.Duration("d", 2*time.Second, "")
	m := flag.String("m", "ping", "")
	flag.Parse()
	t := &http.Transport{MaxIdleConnsPerHost: 256}
	var n atomic.Int64
	var wg sync.WaitGroup
	var before []float64
	for _, p := range flag.Args() {
		before = append(before, cpu(p))
	}
	start := time.Now()
	for range *c {
		wg.Go(func() {
			for time.Since(start) < *d {
				method, path := "GET", "/ping"
				if *m == "ref" {
					method, path = "POST", fmt.Sprintf("/route/0?set=1&fixed=200&ids=%d&key=%d&row=%d&nonce=%d", rand.IntN(999), rand.IntN(999), rand.IntN(999), rand.Int64())
				}
				r, _ := http.NewRequest(method, fmt.Sprintf("http://127.0.0.1:%d%s", *base+1+rand.IntN(3), path), nil)
				r.Host = "a.localhost"
				if *m == "dial" {
					r.Header.Set("Via", "1.1 x")
				}
				resp, err := t.RoundTrip(r)
				if err != nil {
					panic(err)
				}
				b, _ := io.ReadAll(resp.Body)
				resp.Body.Close()
				if resp.StatusCode != 200 {
					panic(resp.Status + string(b))
				}
				n.Add(1)
			}
		})
	}
	wg.Wait()
	fmt.Printf("%.0f", float64(n.Load())/time.Since(start).Seconds())
	for i, p := range flag.Args() {
		fmt.Printf(" %.0f", (cpu(p)-before[i])/float64(n.Load()))
	}
	fmt.Println("", n.Load())
}
