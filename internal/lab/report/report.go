// Package report holds a benchmark's results, and turns them into tables, JSON and a plot.
package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell/internal/lab/machine"
)

const version = 1

// Miss is why a request does not count as answered.
type Miss string

// The kinds of miss.
const (
	Refused   Miss = "refused"   // 503
	Failed    Miss = "failed"    // any other error
	Wrong     Miss = "wrong"     // the answer did not check
	Cold      Miss = "cold"      // an unplanned cold start
	Unreached Miss = "unreached" // its entry died
	NotAWake  Miss = "no-wake"   // the stack was not asleep
	Warm      Miss = "warm"      // it slept, but still had a process, an open file or a cached page
)

// Connect is the phase in which the client connects to a node, which no node can see.
const Connect = "connect"

// Sample is one wake, or one request to a stack that is awake.
type Sample struct {
	WaitMS float64   `json:"wait_ms"`        // from when it was due to its last byte
	At     time.Time `json:"at,omitzero"`    // when it was due
	What   string    `json:"what,omitempty"` // the stack and the route
	Miss   Miss      `json:"miss,omitempty"`
	Detail string    `json:"detail,omitempty"`
	// Tags name the subsets of its series that are reported apart.
	Tags     []string           `json:"tags,omitempty"`
	PhasesMS map[string]float64 `json:"phases_ms,omitempty"` // from Server-Timing
	AwakeMS  float64            `json:"awake_ms,omitempty"`  // what the same request took with no wake, if that was timed
	// ReadMB and Faults are what the images of all parts had cost by the time of a wake's answer.
	ReadMB float64 `json:"read_mb,omitempty"`
	Faults int     `json:"faults,omitempty"` // that went to the disk
	// AllFaults and SlowFaults, which took over 2 ms, are 0 for releases that do not count them.
	AllFaults  int `json:"all_faults,omitempty"`
	SlowFaults int `json:"slow_faults,omitempty"`
	// A slow sample has the trace of each of its slow requests, and what the client's machine did meanwhile.
	Traces  []string `json:"traces,omitempty"`
	Machine string   `json:"machine,omitempty"`
	// Entry is the address that the request went to. Only the wakes of fleet-share have a Way.
	Entry string `json:"-"`
	Way   *Way   `json:"way,omitempty"`
}

// countedMS is the wait, which is endless for a miss.
func (s Sample) countedMS() float64 {
	if s.Miss != "" {
		return math.Inf(1)
	}
	return s.WaitMS
}

// Series is samples of one kind.
type Series struct {
	Name    string   `json:"name"`
	Samples []Sample `json:"samples"`
}

// Figure is any other quantity, measured once or more.
type Figure struct {
	Name   string    `json:"name"`
	Unit   string    `json:"unit"`
	Values []float64 `json:"values"`
}

// Report is the result of one run, or of several pooled. Its Add methods are safe for concurrent use.
type Report struct {
	Version   int           `json:"version"`
	Machine   machine.Facts `json:"machine"`
	Notes     []string      `json:"notes"`           // the conditions of the run
	Headline  string        `json:"headline"`        // the name of a series
	Score     string        `json:"score,omitempty"` // the name of a figure that matters more, or the start of several
	Series    []*Series     `json:"series"`
	Figures   []*Figure     `json:"figures"`
	Logs      []LogLine     `json:"logs,omitempty"` // the nodes', around slow samples
	Terms     Terms         `json:"terms,omitzero"`
	Timelines []Timeline    `json:"timelines,omitempty"`

	mu sync.Mutex
}

// AddSamples adds to a series, which is made if it is new.
func (r *Report) AddSamples(name string, samples ...Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.Series, func(s *Series) bool { return s.Name == name })
	if i < 0 {
		i, r.Series = len(r.Series), append(r.Series, &Series{Name: name})
	}
	r.Series[i].Samples = append(r.Series[i].Samples, samples...)
}

// AddFigure adds to a figure, which is made if it is new.
func (r *Report) AddFigure(name, unit string, values ...float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.Figures, func(f *Figure) bool { return f.Name == name })
	if i < 0 {
		i, r.Figures = len(r.Figures), append(r.Figures, &Figure{Name: name, Unit: unit})
	}
	r.Figures[i].Values = append(r.Figures[i].Values, values...)
}

// AddUnfit gives a reason for which the run gets no verdict.
func (r *Report) AddUnfit(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.Terms.Unfit, reason) {
		r.Terms.Unfit = append(r.Terms.Unfit, reason)
	}
}

// AddNote records a condition of the run, once.
func (r *Report) AddNote(note string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.Notes, note) {
		r.Notes = append(r.Notes, note)
	}
}

func (r *Report) samples(series string) []Sample {
	if i := slices.IndexFunc(r.Series, func(s *Series) bool { return s.Name == series }); i >= 0 {
		return r.Series[i].Samples
	}
	return nil
}

// Count returns how many samples missed in the given way.
func (r *Report) Count(miss Miss) (count int) {
	for _, series := range r.Series {
		count += summarize(series.Samples).misses[miss]
	}
	return count
}

// Save writes r as JSON.
func (r *Report) Save(path string) error {
	r.Version = version
	data, err := json.Marshal(r)
	if err == nil {
		err = os.WriteFile(path, data, 0o644)
	}
	if err != nil {
		return fmt.Errorf("save results: %w", err)
	}
	return nil
}

// Pool reads saved reports into one.
func Pool(paths ...string) (*Report, error) {
	pooled := &Report{}
	for _, path := range paths {
		var r Report
		data, err := readUnpacked(path)
		if err == nil {
			err = json.Unmarshal(data, &r)
		}
		if err == nil && r.Version != version {
			err = fmt.Errorf("version %d, but this program reads %d", r.Version, version)
		}
		if err != nil {
			return nil, fmt.Errorf("read results %s: %w", path, err)
		}
		pooled.Add(&r)
	}
	return pooled, nil
}

func readUnpacked(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil || !strings.HasSuffix(path, ".gz") {
		return data, err
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(unpacked)
}

// Add pools what another report holds so far with this one.
func (r *Report) Add(other *Report) {
	other.mu.Lock()
	defer other.mu.Unlock()
	r.Machine, r.Headline, r.Score = other.Machine, other.Headline, other.Score
	r.Logs = append(r.Logs, other.Logs...)
	r.Timelines = append(r.Timelines, other.Timelines...)
	r.Terms.add(other.Terms)
	for _, note := range other.Notes {
		r.AddNote(note)
	}
	for _, s := range other.Series {
		r.AddSamples(s.Name, s.Samples...)
	}
	for _, f := range other.Figures {
		r.AddFigure(f.Name, f.Unit, f.Values...)
	}
}

// P99 returns a series' wait at that percentile in ms, and how many of its samples missed.
func (s *Series) P99() (waitMS float64, misses int) {
	sum := summarize(s.Samples)
	for _, count := range sum.misses {
		misses += count
	}
	return percentile(sum.waitsMS, 99), misses
}

// summary is a set of samples in which each miss counts as an endless wait.
type summary struct {
	waitsMS []float64 // sorted
	misses  map[Miss]int
}

func summarize(samples []Sample) summary {
	s := summary{misses: map[Miss]int{}}
	for _, sample := range samples {
		if sample.Miss != "" {
			s.misses[sample.Miss]++
		}
		s.waitsMS = append(s.waitsMS, sample.countedMS())
	}
	slices.Sort(s.waitsMS)
	return s
}

// percentile is by nearest rank, of values that are sorted and not empty.
func percentile(sorted []float64, percent int) float64 {
	return sorted[max((len(sorted)*percent+99)/100, 1)-1]
}
