package member

import (
	"strings"
	"time"

	"tidewell/internal/cluster/gossip"
)

const (
	// retiredDays is how long a retired node stays in the list. One that is away for
	// longer may bring back the record from before, which then shows as down.
	retiredDays = 7
	expiryGap   = time.Hour
)

func today() int64 { return time.Now().Unix() / int64(24*time.Hour/time.Second) }

// expired tells the table which rows to drop. A wrong clock only costs needless comparisons.
func expired(e gossip.Entry) bool {
	if Health(e.Version%uint64(healthCount)) != Retired || !strings.HasPrefix(e.Key, nodeKeyPrefix) {
		return false
	}
	r, _ := decodeRecord(e)
	return r.RetiredDay != 0 && today()-r.RetiredDay > retiredDays
}

// forgetRetired drops the nodes that have been retired for long enough. It also dates
// the records that were retired without a day, and those of removed nodes that denied it.
func (l *List) forgetRetired() {
	var undated []record
	l.mu.RLock()
	for _, m := range l.members {
		if m.Health == Retired && m.RetiredDay == 0 {
			undated = append(undated, m.record)
		}
	}
	l.mu.RUnlock()
	for _, r := range undated {
		r.incarnation++
		l.declare(r, Retired)
	}
	l.Gossip.DropExpired()
}

// forget needs v.mu.
func (v *view) forget(key string) {
	for id, m := range v.members {
		if nodeKeyPrefix+id.String() == key {
			retired := m.record
			retired.Health = Retired
			v.list(retired)
			delete(v.members, id)
			delete(v.strays, id)
			delete(v.heardAt, id)
		}
	}
}
