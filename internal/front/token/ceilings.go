package token

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/docker/go-units"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

// Ceilings bound the settings that a token may give each of its apps, and their number.
type Ceilings struct {
	MemoryBytes int64         `cbor:"1,keyasint" json:"memory_bytes"`
	DiskBytes   int64         `cbor:"2,keyasint" json:"disk_bytes"`
	CPUs        float64       `cbor:"3,keyasint" json:"cpus"` // zero means no ceiling
	Processes   int           `cbor:"4,keyasint" json:"processes"`
	Idle        time.Duration `cbor:"5,keyasint" json:"idle_ns"`
	Apps        int           `cbor:"6,keyasint" json:"apps"`
}

// DefaultCeilings returns those of a token for that many names and prefixes.
func DefaultCeilings(names int) Ceilings {
	return Ceilings{MemoryBytes: 4 << 30, DiskBytes: 20 << 30, CPUs: 2, Processes: 4096, Idle: time.Hour, Apps: max(10, names)}
}

// CeilingChange replaces the ceilings that it names.
type CeilingChange struct {
	MemoryBytes *int64         `json:"memory_bytes,omitempty"`
	DiskBytes   *int64         `json:"disk_bytes,omitempty"`
	CPUs        *float64       `json:"cpus,omitempty"`
	Processes   *int           `json:"processes,omitempty"`
	Idle        *time.Duration `json:"idle_ns,omitempty"`
	Apps        *int           `json:"apps,omitempty"`
}

// With returns the ceilings with a change made.
func (c Ceilings) With(change CeilingChange) Ceilings {
	return Ceilings{
		MemoryBytes: *cmp.Or(change.MemoryBytes, &c.MemoryBytes), DiskBytes: *cmp.Or(change.DiskBytes, &c.DiskBytes),
		CPUs: *cmp.Or(change.CPUs, &c.CPUs), Processes: *cmp.Or(change.Processes, &c.Processes),
		Idle: *cmp.Or(change.Idle, &c.Idle), Apps: *cmp.Or(change.Apps, &c.Apps),
	}
}

// Start returns the settings from which a new app starts: the defaults, or less.
func (c Ceilings) Start() app.Release {
	return app.Release{
		Idle:   min(c.Idle, app.DefaultIdle),
		Limits: app.Limits{MemoryBytes: min(c.MemoryBytes, app.DefaultMemoryBytes), DiskBytes: min(c.DiskBytes, app.DefaultDiskBytes)},
	}
}

// Bound returns the next release with a limit wherever it has none, or says which of its
// settings are too high. One that the app has already, as from the operator, may stay.
func (c Ceilings) Bound(next, current app.Release) (app.Release, error) {
	limits, held := &next.Limits, current.Limits
	limits.CPUs = cmp.Or(limits.CPUs, c.CPUs)
	if limits.Processes == 0 && c.Processes < service.DefaultProcesses {
		limits.Processes = c.Processes
	}
	size := func(bytes int64) string { return units.BytesSize(float64(bytes)) }
	err := errors.Join(
		within("memory", limits.MemoryBytes, held.MemoryBytes, c.MemoryBytes, size),
		within("disk", limits.DiskBytes, held.DiskBytes, c.DiskBytes, size),
		within("processes", limits.Processes, held.Processes, c.Processes, strconv.Itoa),
		within("idle", next.Idle, current.Idle, c.Idle, time.Duration.String))
	if c.CPUs > 0 {
		err = errors.Join(err, within("cpus", limits.CPUs, held.CPUs, c.CPUs, func(cpus float64) string { return fmt.Sprint(cpus) }))
	}
	return next, err
}

func within[T cmp.Ordered](setting string, wanted, held, ceiling T, show func(T) string) error {
	if wanted <= max(held, ceiling) {
		return nil
	}
	return fmt.Errorf("--%s %s is over the token's ceiling of %s", setting, show(wanted), show(ceiling))
}
