package urgent_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

func TestAReaderThatKeepsAnUrgentWriterWaitingRunsAsUrgently(t *testing.T) {
	const priority = 18 // in /proc's stat, where a real-time thread's is negative
	var sections urgent.Sections
	var over atomic.Bool
	reading, ended := sections.Enter(), make(chan error, 1)
	defer reading.Leave()
	go func() {
		ended <- stub.OnOwnThread(func() error {
			thread, err := urgent.Begin()
			defer thread.End()
			for ; err == nil && !over.Load(); thread.NextJob() {
				sections.Clear().Leave()
			}
			return err
		})
	}()
	lent := false
	for deadline := time.Now().Add(time.Minute); !lent && len(ended) == 0 && time.Now().Before(deadline); {
		stat, err := proc.Read(os.Getpid(), fmt.Sprint("task/", unix.Gettid(), "/stat"))
		require.NoError(t, err)
		lent = strings.Fields(stat)[priority-1] == "-2"
	}
	over.Store(true)
	refusal := kernelsRefusal()
	require.ErrorIs(t, <-ended, refusal)
	require.Equal(t, refusal == nil, lent)
}

func TestMoreReadersAndWritersThanSectionsAllGetThrough(t *testing.T) {
	const callers, turns = 40, 500
	var sections urgent.Sections
	var mu sync.RWMutex
	var all sync.WaitGroup
	written := 0
	for caller := range callers {
		all.Go(func() {
			for range turns {
				if caller%4 == 0 {
					writing := sections.Clear()
					mu.Lock()
					written++
					mu.Unlock()
					writing.Leave()
				} else {
					reading := sections.Enter()
					mu.RLock()
					assert.LessOrEqual(t, written, callers/4*turns)
					mu.RUnlock()
					reading.Leave()
				}
			}
		})
	}
	all.Wait()
	require.Equal(t, callers/4*turns, written)
}
