package app

import (
	"fmt"
	"time"
)

// Background is the work that a stack does without a visitor.
type Background struct {
	// Workers is empty unless the app runs.
	Workers []WorkerStatus `json:"workers,omitempty"`
	// NextWake is when a sleeping stack wakes for a job, or because its app has asked.
	NextWake time.Time `json:"next_wake,omitzero"`
	// Calls has the latest scheduled call of each path, if this node made and remembers it.
	Calls []Call `json:"scheduled_calls,omitempty"`
}

// Call is a scheduled call that has ended.
type Call struct {
	Path    string        `json:"path"`
	Command string        `json:"command,omitempty"` // in place of a path
	Due     time.Time     `json:"due"`
	Took    time.Duration `json:"took_ns"`
	// Result is the status line of the app's answer or the command's status, or why there was none.
	Result string `json:"result"`
	Failed bool   `json:"failed"`
}

func (c Call) String() string {
	outcome := "succeeded"
	if c.Failed {
		outcome = "failed"
	}
	what := "GET " + c.Path
	if c.Command != "" {
		what = fmt.Sprintf("%.200q", c.Command)
	}
	return fmt.Sprintf("%s, due %s, %s after %v: %s", what, c.Due.UTC().Format(time.RFC3339), outcome, c.Took.Round(time.Millisecond), c.Result)
}

// WorkerStatus describes one of a running app's workers.
type WorkerStatus struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	Restarts int    `json:"restarts"`
}
