package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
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

// meeting keeps machines in step. Each publishes when it came to each point, and asks the others. The zero value is a machine alone.
type meeting struct {
	all    []string
	server *http.Server

	mu      sync.Mutex
	arrived []attendance
}

// attendance is when a machine came to a point, and what it had to tell there.
type attendance struct {
	At       time.Time
	Sleepers []sleeperNews `json:",omitempty"`
}

func openMeeting(own string, all []string) (*meeting, error) {
	listener, err := net.Listen("tcp", own)
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	m := &meeting{all: all}
	m.server = &http.Server{ReadHeaderTimeout: requestTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var came attendance
		point, err := strconv.Atoi(r.URL.Query().Get("point"))
		m.mu.Lock()
		if err == nil && point >= 0 && point < len(m.arrived) {
			came = m.arrived[point]
		}
		m.mu.Unlock()
		_ = json.NewEncoder(w).Encode(came)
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
	soon, _, err := m.exchange(ctx, nil)
	return soon, err
}

// exchange is meet, and also returns the news of all machines.
func (m *meeting) exchange(ctx context.Context, own []sleeperNews) (soon time.Time, all []sleeperNews, _ error) {
	if len(m.all) == 0 {
		return time.Now().Add(settlePoll), own, ctx.Err()
	}
	m.mu.Lock()
	point := len(m.arrived)
	m.arrived = append(m.arrived, attendance{time.Now(), own})
	m.mu.Unlock()
	came := make([]attendance, len(m.all))
	err := each(ctx, indexes(len(m.all)), len(m.all), func(ctx context.Context, i int) error {
		for heard := time.Now(); ; {
			var err error
			if came[i], err = askAttendance(ctx, m.all[i], point); err == nil && !came[i].At.IsZero() {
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
	for _, one := range came {
		all = append(all, one.Sleepers...)
	}
	last := slices.MaxFunc(came, func(a, b attendance) int { return a.At.Compare(b.At) })
	return last.At.Add(meetingLead), all, err
}

func askAttendance(ctx context.Context, addr string, point int) (came attendance, _ error) {
	ctx, cancel := context.WithTimeout(ctx, meetingTry)
	defer cancel()
	resp, err := send(ctx, keptConnections, addr, addr, realapp.Request{Path: fmt.Sprint("/?point=", point)})
	if err == nil {
		err = json.Unmarshal(resp.body, &came)
	}
	return came, err
}
