package stack

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

// resident is a stack's life on this node, with its lock and its timer. It exists only while that life is not blank.
type resident struct {
	manager *Manager
	id      app.ID
	session atomic.Pointer[session] // nil unless the phase has an epoch; written under mu

	mu       sync.Mutex
	life     life.Life
	retired  bool // it has left the manager's map, and can begin nothing
	visitors map[life.VisitID]*visitor
	orders   map[life.OrderID]chan life.Effect
	changed  chan struct{} // if not nil, it is closed when the phase does
	timer    *time.Timer
	armedFor time.Time
}

func (m *Manager) resident(id app.ID) *resident {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.residents[id]
}

func (m *Manager) allResidents() []*resident {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Values(m.residents), func(a, b *resident) int { return cmp.Compare(a.id, b.id) })
}

// lock returns the stack's resident, which it makes if need be.
func (m *Manager) lock(id app.ID) *resident {
	for {
		m.mu.Lock()
		r := m.residents[id]
		if r == nil {
			r = &resident{manager: m, id: id, visitors: map[life.VisitID]*visitor{}, orders: map[life.OrderID]chan life.Effect{}}
			if m.residents[id] = r; m.closing.Load() {
				r.life.Step(time.Now(), life.NodeStops{})
			}
		}
		m.mu.Unlock()
		if r.mu.Lock(); !r.retired {
			return r
		}
		r.mu.Unlock()
	}
}

func (r *resident) unlock() {
	defer r.mu.Unlock()
	if r.retired || !r.life.IsBlank() {
		return
	}
	if r.retired = true; r.timer != nil {
		r.timer.Stop()
	}
	r.manager.mu.Lock()
	defer r.manager.mu.Unlock()
	delete(r.manager.residents, r.id)
}

// tell passes an event on, unless the stack's life is blank.
func (m *Manager) tell(id app.ID, event life.Event) {
	if r := m.resident(id); r != nil {
		r.tell(event)
	}
}

func (r *resident) tell(event life.Event) {
	r.mu.Lock()
	defer r.unlock()
	r.step(event)
}

// step needs mu. No effect blocks: what takes time gets a goroutine, and comes back as an event.
func (r *resident) step(event life.Event) {
	now, before := time.Now(), r.life.Phase()
	effects := r.life.Step(now, event)
	if phase := r.life.Phase(); phase != before {
		if before.HasEpoch() && !phase.HasEpoch() {
			r.session.Swap(nil).close()
		}
		if r.changed != nil {
			close(r.changed)
			r.changed = nil
		}
	}
	for _, effect := range effects {
		switch e := effect.(type) {
		case life.Answer:
			r.visitors[e.Visit].hear(e)
		case life.Dismiss:
			r.visitors[e.Visit].dismiss(errEvicted)
		case life.Copy:
			r.orders[e.Order] <- e
		case life.Done:
			r.orders[e.Order] <- e
		case life.Claim:
			r.session.Store(r.openSession(e))
		default:
			r.session.Load().carryOut(e)
		}
	}
	r.arm(now)
}

// arm leaves a timer that is early as it is, since each request puts the deadline off.
func (r *resident) arm(now time.Time) {
	deadline := r.life.Deadline()
	if deadline.IsZero() || !r.armedFor.IsZero() && !deadline.Before(r.armedFor) {
		return
	}
	if r.armedFor = deadline; r.timer != nil {
		r.timer.Reset(deadline.Sub(now))
		return
	}
	r.timer = time.AfterFunc(deadline.Sub(now), func() {
		r.mu.Lock()
		defer r.unlock()
		r.armedFor = time.Time{}
		r.step(life.Tick{})
	})
}

// phase returns where the stack is in its life on this node.
func (m *Manager) phase(id app.ID) life.Phase {
	if r := m.resident(id); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.life.Phase()
	} else if m.closing.Load() {
		return life.Away
	}
	return life.Asleep
}

func (m *Manager) viewOf(id app.ID) (view life.View) {
	if r := m.resident(id); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		view = r.life.View()
	}
	return view
}

// awaitPhaseAfter returns once the stack is in another phase, or ctx has ended.
func (m *Manager) awaitPhaseAfter(ctx context.Context, id app.ID, phase life.Phase) {
	r := m.lock(id)
	if r.life.Phase() != phase {
		r.unlock()
		return
	}
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	changed := r.changed
	r.unlock()
	_ = wait.On(ctx, changed)
}
