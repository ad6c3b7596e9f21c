package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/report"
)

const (
	recordSuffix = ".record.gz"
	stormSeries  = "storm"
	auditSeries  = "audit"
	tracesKept   = 15 // in each series
)

// Record is what one machine has found so far. It is small enough to fetch from a thousand.
type Record struct {
	Host     string `json:"host"`
	Machines int    `json:"machines"`
	// Stages are those that have ended, and Done says that no more will.
	Stages []Stage `json:"stages"`
	Done   bool    `json:"done"`
	// Planned counts the stacks and the apps that it was to make.
	Planned struct{ Stacks, Apps int } `json:"planned"`
	Counts  map[string]int             `json:"counts"` // which are added up over the machines
	Results *report.Report             `json:"results"`
	Strains []Strain                   `json:"strains,omitempty"`
	// FaultAt is when it saw the last storm's first fault, and RepairAt from when repair was due by that.
	FaultAt  time.Time `json:"fault_at,omitzero"`
	RepairAt time.Time `json:"repair_at,omitzero"`
	// Verdicts are on the history of its load, which stays in the machine's folder.
	Verdicts []check.Verdict `json:"verdicts"`
	Stacks   []bench.Kept    `json:"stacks,omitempty"` // until they are audited
}

// Stage is one step of a machine's part.
type Stage struct {
	Name  string    `json:"name"`
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
	Error string    `json:"error,omitempty"`
}

func recordPath(dir, host string) string { return filepath.Join(dir, host+recordSuffix) }

// save replaces the record's file.
func (r Record) save(dir string) error {
	results := &report.Report{}
	results.Add(r.Results)
	for _, series := range results.Series {
		traced := 0
		for i, s := range series.Samples {
			if s = brief(s, isWakes(series)); len(s.Traces) > 0 {
				if traced++; traced > tracesKept {
					s.Traces = nil
				}
			}
			series.Samples[i] = s
		}
	}
	r.Results = results
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(zip).Encode(r), zip.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(recordPath(dir, r.Host), packed.Bytes(), 0o644)
}

// brief keeps a storm's wakes and whatever went wrong, to the millisecond. Of the rest it keeps only the wait.
func brief(s report.Sample, isWake bool) report.Sample {
	if !isWake && s.Miss == "" && s.Detail == "" {
		return report.Sample{WaitMS: math.Ceil(10*s.WaitMS) / 10}
	}
	if !isWake {
		s.PhasesMS = nil
	}
	phases := map[string]float64{}
	for name, tookMS := range s.PhasesMS {
		phases[name] = math.Round(tookMS)
	}
	s.PhasesMS, s.At = phases, s.At.Truncate(time.Millisecond)
	return s
}

func decodeRecord(packed io.Reader) (r Record, err error) {
	zip, err := gzip.NewReader(packed)
	if err == nil {
		err = json.NewDecoder(zip).Decode(&r)
	}
	if err == nil && r.Results == nil {
		err = errors.New("it is no record of a fleet's run")
	}
	return r, err
}

func loadRecord(path string) (Record, error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return Record{}, err
	}
	r, err := decodeRecord(bytes.NewReader(packed))
	if err != nil {
		return r, fmt.Errorf("read %s: %w", path, err)
	}
	return r, nil
}

// LoadRecords reads the records below some folders. Of those of one machine it keeps the one that got furthest.
func LoadRecords(dirs ...string) (map[string]Record, error) {
	records := map[string]Record{}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordSuffix) {
				return err
			}
			r, err := loadRecord(path)
			if known := records[r.Host]; err == nil && (r.Done && !known.Done || r.Done == known.Done && len(r.Stages) >= len(known.Stages)) {
				records[r.Host] = r
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("no file below %s ends in %s", strings.Join(dirs, " or "), recordSuffix)
	}
	return records, nil
}
