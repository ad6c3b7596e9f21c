//go:build long

package compat

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

var (
	candidates = flag.String("candidates", "suspend,jump,settle,sigstop,", "values of TIDEWELL_CLOCKS")
	overslept  = flag.String("overslept", "720h", "simulated")
	really     = flag.Duration("asleep", 0, "real")
)

// TestCandidates wakes each program under each design in turn, and prints what happened.
func TestCandidates(t *testing.T) {
	names := strings.Split(*candidates, ",")
	var clusters []*harness.Cluster
	for _, name := range names {
		clusters = append(clusters, harness.Start(t, harness.Options{Nodes: 1, Faults: true, Env: []string{"TIDEWELL_CLOCKS=" + name, "TIDEWELL_OVERSLEPT=" + *overslept}}))
	}
	programs := everything
	for name := range timerServers {
		programs = append(programs, program{"t-" + name, func(t *testing.T, c *harness.Cluster, as string) use {
			c.Deploy(as, timerServer(t, name))
			return func(send sender) { send("GET", "/", "") }
		}})
	}
	timers := regexp.MustCompile(`app[-.]timers;dur=([0-9.]+)`)
	var all sync.WaitGroup
	for _, p := range programs {
		all.Go(func() {
			t.Run(p.name, func(t *testing.T) {
				var turn sync.Mutex
				var designs sync.WaitGroup
				for i, name := range names {
					designs.Go(func() {
						t.Run("as-"+name, func(t *testing.T) {
							c := clusters[i].With(t)
							defer c.Command("destroy", p.name, "--yes").Run()
							visit := p.deploy(t, c, p.name)
							var waits, held []time.Duration
							var read []int64
							var bodies []string
							first := false
							send := func(method, path, body string, header ...string) harness.Reply {
								began := time.Now()
								reply := request(t, c, 0, p.name, method, path, body, header...)
								if first {
									waits = append(waits, time.Since(began))
									var took time.Duration
									if m := timers.FindStringSubmatch(strings.Join(reply.Header.Values("Server-Timing"), ",")); m != nil {
										took, _ = time.ParseDuration(m[1] + "ms")
									}
									held, read = append(held, took), append(read, c.Status(p.name).Details[app.Web].BytesRead)
								}
								if first && strings.HasPrefix(p.name, "t-") || reply.Status >= 400 {
									bodies = append(bodies, fmt.Sprintf("%d %.30s", reply.Status, reply.Body))
								}
								first = false
								return reply
							}
							visit(send)
							for range *cycles {
								c.Tidewell("sleep", p.name)
								time.Sleep(*really)
								func() {
									turn.Lock()
									defer turn.Unlock()
									first = true
									visit(send)
								}()
								time.Sleep(time.Second)
								visit(send)
							}
							fmt.Printf("ROW %-12s %-8s wait %5.1f max %6.1f timers %5.1f MB %5.1f %q\n", p.name, name, percentile(waits, .5).Seconds()*1e3, percentile(waits, 1).Seconds()*1e3,
								percentile(held, .5).Seconds()*1e3, float64(percentile(read, .5))/1e6, bodies)
						})
					})
				}
				designs.Wait()
			})
		})
		if *really == 0 {
			all.Wait()
		}
	}
	all.Wait()
}
