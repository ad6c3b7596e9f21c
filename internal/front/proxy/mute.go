package proxy

import (
	"sync"
	"time"

	"tidewell/internal/front/line"
)

// Long polls look like an app that has hung, but they end: common proxies cut one after a minute. So an app that has
// many requests and answers none for that long gets only a trickle more, until it answers any.
const (
	muteCrowd           = 1000
	muteTime, muteProbe = time.Minute, time.Second
)

// muteness watches the requests that have been sent to one app, until their response's header.
type muteness struct {
	mu      sync.Mutex
	waiting int
	shutAt  time.Time // zero unless they have become a crowd since the last answer
}

// send fails with line.ErrOverloaded, or else must be followed by end.
func (m *muteness) send() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch now := time.Now(); {
	case m.waiting < muteCrowd:
		m.shutAt = time.Time{}
	case m.shutAt.IsZero():
		m.shutAt = now.Add(muteTime)
	case now.Sub(m.shutAt) >= muteProbe:
		m.shutAt = now
	case now.After(m.shutAt):
		return line.ErrOverloaded
	}
	m.waiting++
	return nil
}

func (m *muteness) end(answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting--; answered {
		m.shutAt = time.Time{}
	}
}
