package volume

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"github.com/moby/sys/reexec"
)

// A node has one helper process, which does not hold /dev/fuse and so can do two
// things that the node cannot. It writes back and reads ahead: a process that is killed while it
// waits on its own mount stays in state D for ever. And when the node dies, it
// aborts the node's mounts, which frees any thread that was caught that way.
const (
	helperName = "tidewell-volume-helper"
	// Not SIGTERM, which a service manager sends to every process of a node that still has stacks to put to sleep.
	nodeDiedSignal = syscall.SIGUSR1
)

type helperRequest struct {
	ID    uint64
	Dir   string   // a mount point
	Sync  []uint64 // inodes whose dirty pages must reach the mount, if the kernel still holds them
	Evict []uint64 // inodes whose clean pages the kernel is to drop
	Fetch []fetch
	// Sockets are paths, which need not be UTF-8, to remove if nothing is bound to them.
	Sockets [][]byte
}

type helperReply struct {
	ID    uint64
	Error string
}

// helper is the node's end of the helper process.
type helper struct {
	gone chan struct{}

	sending  sync.Mutex
	requests *json.Encoder

	mu      sync.Mutex // guards all below
	lastID  uint64
	waiting map[uint64]chan string
}

var current struct {
	sync.Mutex
	*helper
}

// runningHelper returns the helper, which it starts if there is none.
func runningHelper() (*helper, error) {
	current.Lock()
	defer current.Unlock()
	if current.helper != nil {
		select {
		case <-current.gone:
		default:
			return current.helper, nil
		}
	}
	h := &helper{gone: make(chan struct{}), waiting: map[uint64]chan string{}}
	started := make(chan error)
	go h.run(started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start helper: %w", err)
	}
	current.helper = h
	return h, nil
}

func (h *helper) run(started chan<- error) {
	// The signal comes when this thread ends. That is what is wanted: while another
	// thread is stuck in state D, the node's pipes stay open and its pidfd silent.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd := reexec.Command(helperName, strconv.Itoa(os.Getpid()))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: nodeDiedSignal, Setsid: true}
	cmd.Env, cmd.Dir, cmd.Stderr = []string{fmt.Sprint("GOMAXPROCS=", parallelFetches)}, "/", os.Stderr
	requests, inErr := cmd.StdinPipe()
	replies, outErr := cmd.StdoutPipe()
	err := errors.Join(inErr, outErr)
	if err == nil {
		h.requests = json.NewEncoder(requests)
		err = cmd.Start()
	}
	if err != nil {
		started <- err
		return
	}
	decoder := json.NewDecoder(replies)
	started <- decoder.Decode(&helperReply{}) // it says when it is ready for the signal
	received := make(chan struct{})
	go func() { // a locked goroutine is slow to wake
		h.receive(decoder)
		close(received)
	}()
	<-received
	close(h.gone)
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

func (h *helper) receive(decoder *json.Decoder) {
	for {
		var reply helperReply
		if decoder.Decode(&reply) != nil {
			return
		}
		h.mu.Lock()
		if waiter := h.waiting[reply.ID]; waiter != nil {
			waiter <- reply.Error
			delete(h.waiting, reply.ID)
		}
		h.mu.Unlock()
	}
}

func askHelper(request helperRequest) error {
	h, err := runningHelper()
	if err != nil {
		return err
	}
	reply := make(chan string, 1)
	h.mu.Lock()
	h.lastID++
	request.ID = h.lastID
	h.waiting[request.ID] = reply
	h.mu.Unlock()

	h.sending.Lock()
	err = h.requests.Encode(request)
	h.sending.Unlock()
	if err != nil {
		return fmt.Errorf("ask helper: %w", err)
	}
	select {
	case <-h.gone:
		return errors.New("the helper process died")
	case problem := <-reply:
		if problem != "" {
			return errors.New(problem)
		}
		return nil
	}
}
