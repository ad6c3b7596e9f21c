package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewell/internal/lab/realapp"
)

const (
	meetingPoll = 500 * time.Millisecond
	// meetingLead lets every machine learn that the last one has arrived, also if one question gets no answer within meetingTry.
	meetingLead, meetingTry = 6 * time.Second, 2 * time.Second
	// meetingPatience is how long a machine may fail to answer. One that answers may take as long as it likes.
	meetingPatience = 2 * time.Minute
)

// meeting keeps machines in step. Each publishes when it came to each point, and reads the others' lists. The zero value is a machine alone.
type meeting struct {
	all    []string
	server *http.Server

	mu      sync.Mutex
	arrived []time.Time
}

func openMeeting(own string, all []string) (*meeting, error) {
	listener, err := net.Listen("tcp", own)
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	m := &meeting{all: all}
	m.server = &http.Server{ReadHeaderTimeout: requestTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		m.mu.Lock()
		arrived := slices.Clone(m.arrived)
		m.mu.Unlock()
		_ = json.NewEncoder(w).Encode(arrived)
	})}
	go func() { _ = m.server.Serve(listener) }()
	return m, nil
}

func (m *meeting) close() {
	if m.server != nil {
		_ = m.server.Close()
	}
}

// meet waits until every machine has called it as often. It returns a moment soon after, which is the same for all.
func (m *meeting) meet(ctx context.Context) (time.Time, error) {
	if len(m.all) == 0 {
		return time.Now().Add(settlePoll), ctx.Err()
	}
	m.mu.Lock()
	point := len(m.arrived)
	m.arrived = append(m.arrived, time.Now())
	m.mu.Unlock()
	times := make([]time.Time, len(m.all))
	err := each(ctx, indexes(len(m.all)), len(m.all), func(ctx context.Context, i int) error {
		for heard := time.Now(); ; {
			arrived, err := askArrivals(ctx, m.all[i])
			if len(arrived) > point {
				times[i] = arrived[point]
				return nil
			} else if err == nil {
				heard = time.Now()
			} else if time.Since(heard) > meetingPatience {
				return fmt.Errorf("the machine at %s has left the run: %w", m.all[i], err)
			}
			if err := sleepUntil(ctx, time.Now().Add(meetingPoll)); err != nil {
				return err
			}
		}
	})
	return slices.MaxFunc(times, time.Time.Compare).Add(meetingLead), err
}

func askArrivals(ctx context.Context, addr string) (arrived []time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, meetingTry)
	defer cancel()
	resp, err := send(ctx, keptConnections, addr, addr, realapp.Request{Path: "/"})
	if err == nil {
		err = json.Unmarshal(resp.body, &arrived)
	}
	return arrived, err
}
