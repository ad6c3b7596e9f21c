// Command gossipbench starts many processes that do nothing but membership, with
// package member or with hashicorp/memberlist, and compares the two.
//
//	gossipbench ring|memberlist NODES DIR
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/memberlist"

	"tidewell/internal/member"
)

const port = 7946

var key = []byte("0123456789abcdef")

func host(i int) string { return fmt.Sprintf("127.251.%d.%d", i/250, 1+i%250) }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	nodes, err := strconv.Atoi(os.Args[2])
	check(err)
	if len(os.Args) > 4 {
		index, err := strconv.Atoi(os.Args[4])
		check(err)
		child(os.Args[1], os.Args[3], index)
		return
	}
	parent(nodes)
}

// child prints how many nodes it sees up, whenever that changes.
func child(kind, dir string, index int) {
	seeds := []string{fmt.Sprint(host(0), ":", port), fmt.Sprint(host(1), ":", port), fmt.Sprint(host(2), ":", port)}
	var up func() int
	changed := make(chan struct{}, 1)
	if kind == "ring" {
		dir = filepath.Join(dir, strconv.Itoa(index))
		l, err := member.Start(context.Background(), member.Config{
			Dir: dir, GuardedDir: filepath.Join(dir, "g"), Key: key, PeerAddr: fmt.Sprint(host(index), ":", port), Join: seeds,
			Name: fmt.Sprint("node-", index), HTTPAddr: host(index) + ":8080", APIAddr: host(index) + ":8081", Logger: slog.New(slog.DiscardHandler),
		})
		check(err)
		l.OnChange(events(changed).notify)
		up = func() (count int) {
			for _, n := range l.From(0, 1<<20) {
				if n.Health == member.Up {
					count++
				}
			}
			return count
		}
	} else {
		cfg := memberlist.DefaultLANConfig()
		cfg.Name, cfg.BindAddr, cfg.SecretKey, cfg.LogOutput, cfg.Events = fmt.Sprint("node-", index), host(index), key, io.Discard, events(changed)
		l, err := memberlist.Create(cfg)
		check(err)
		for n, _ := l.Join(seeds); n < 2; n, _ = l.Join(seeds) {
			time.Sleep(time.Second)
		}
		up = l.NumMembers
	}
	for {
		fmt.Println(up())
		time.Sleep(300 * time.Millisecond)
		<-changed
	}
}

type events chan struct{}

func (e events) notify() {
	select {
	case e <- struct{}{}:
	default:
	}
}
func (e events) NotifyJoin(*memberlist.Node)   { e.notify() }
func (e events) NotifyLeave(*memberlist.Node)  { e.notify() }
func (e events) NotifyUpdate(*memberlist.Node) {}

func parent(nodes int) {
	seen, procs := make([]atomic.Int64, nodes), make([]*os.Process, nodes)
	for i := range nodes {
		cmd := exec.Command(os.Args[0], append(os.Args[1:4:4], strconv.Itoa(i))...)
		cmd.Env, cmd.Stderr, cmd.SysProcAttr = []string{"GOMAXPROCS=2"}, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		out, err := cmd.StdoutPipe()
		check(err)
		check(cmd.Start())
		procs[i] = cmd.Process
		go func() {
			for lines := bufio.NewScanner(out); lines.Scan(); {
				n, _ := strconv.Atoi(lines.Text())
				seen[i].Store(int64(n))
			}
		}()
	}
	agree := func(what string, from int) {
		start, agreed := time.Now(), 0
		for ; agreed < nodes-from && time.Since(start) < 150*time.Second; time.Sleep(100 * time.Millisecond) {
			agreed = 0
			for i := from; i < nodes; i++ {
				if seen[i].Load() == int64(nodes-from) {
					agreed++
				}
			}
		}
		fmt.Printf("%s: %d of %d agree after %.1f s\n", what, agreed, nodes-from, time.Since(start).Seconds())
	}
	agree("last start to full lists", 0)
	fmt.Printf("CPU so far: %.2f s a node\n", cpuSeconds(procs))
	time.Sleep(10 * time.Second)
	before := cpuSeconds(procs)
	time.Sleep(10 * time.Second)
	fmt.Printf("then idle: %.2f%% of a core a node\n", (cpuSeconds(procs)-before)*10)
	for _, p := range procs[:nodes/20] {
		check(p.Kill())
	}
	agree("5% killed", nodes/20)
}

func cpuSeconds(procs []*os.Process) (mean float64) {
	for _, p := range procs {
		tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.Pid))
		for _, task := range tasks {
			text, _ := os.ReadFile(task)
			first, _, _ := strings.Cut(string(text), " ")
			ns, _ := strconv.ParseFloat(first, 64)
			mean += ns / 1e9 / float64(len(procs))
		}
	}
	return mean
}
