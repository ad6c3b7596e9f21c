package account

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/docker/go-units"

	"tidewell/internal/app"
)

// MaxApps keeps an account's entry well within the directory's limit.
const MaxApps = 1000

// ErrCeiling means that the account may not have that much.
var ErrCeiling = errors.New("which the operator can raise with `tidewell accounts set`")

// Ceilings bounds the number of an account's apps, and the settings of each. Zero CPUs is no bound.
type Ceilings struct {
	Apps   int           `cbor:"1,keyasint" json:"apps"`
	Idle   time.Duration `cbor:"2,keyasint" json:"idle_ns"`
	Limits app.Limits    `cbor:"3,keyasint" json:"limits"`
}

// DefaultCeilings are those of an account for which the operator gives none.
var DefaultCeilings = Ceilings{
	Apps: 20, Idle: time.Hour,
	Limits: app.Limits{MemoryBytes: app.DefaultMemoryBytes, DiskBytes: app.DefaultDiskBytes, Processes: app.DefaultProcesses},
}

// Given has the settings that a caller has asked for. The others are nil.
type Given struct {
	Idle        *time.Duration `json:"idle_ns,omitempty"`
	MemoryBytes *int64         `json:"memory_bytes,omitempty"`
	DiskBytes   *int64         `json:"disk_bytes,omitempty"`
	CPUs        *float64       `json:"cpus,omitempty"`
	Processes   *int           `json:"processes,omitempty"`
}

// Apply refuses a setting that was given and is above its ceiling. It lowers any other, such as a default or that of an earlier release.
func (c Ceilings) Apply(r *app.Release, given Given) error {
	size := func(bytes int64) any { return units.BytesSize(float64(bytes)) }
	return cmp.Or(
		bound("--idle", &r.Idle, given.Idle, app.DefaultIdle, c.Idle, c.Idle),
		bound("--memory", &r.Limits.MemoryBytes, given.MemoryBytes, app.DefaultMemoryBytes, c.Limits.MemoryBytes, size(c.Limits.MemoryBytes)),
		bound("--disk", &r.Limits.DiskBytes, given.DiskBytes, app.DefaultDiskBytes, c.Limits.DiskBytes, size(c.Limits.DiskBytes)),
		bound("--cpus", &r.Limits.CPUs, given.CPUs, math.Inf(1), c.Limits.CPUs, c.Limits.CPUs),
		bound("--processes", &r.Limits.Processes, given.Processes, app.DefaultProcesses, c.Limits.Processes, c.Limits.Processes),
	)
}

// bound takes zero for the default, in the setting and in its ceiling.
func bound[T ~int | ~int64 | ~float64](flag string, setting, given *T, byDefault, ceiling T, shown any) error {
	switch most := cmp.Or(ceiling, byDefault); {
	case cmp.Or(*setting, byDefault) <= most:
	case given != nil && *given != 0:
		return fmt.Errorf("%s is above the account's ceiling of %v, %w", flag, shown, ErrCeiling)
	default:
		*setting = most
	}
	return nil
}
