package service

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"
	"time"

	"tidewell/internal/app"
)

// Folders in sandbox.TempDir that workers.sh shares with the node.
const (
	// ServingFolder lets the workers start. The node makes it unless their version may yet be abandoned.
	ServingFolder = ".tidewell-serving"
	// WorkersFolder has a file for each worker: its restarts, a space and its state.
	WorkersFolder = ".tidewell-workers"
)

// workersStopTimeout outlasts the 25 s after which Sidekiq puts its unfinished jobs back, with time to do so on a busy node.
const workersStopTimeout = 35 * time.Second

// SidekiqStopLimit is how long a stop waits for a Sidekiq, which may hang.
const SidekiqStopLimit = 10 * time.Minute

var sidekiqTitle = regexp.MustCompile(`^sidekiq \d\S* .*\[\d+ of \d+ busy\]`)

// IsSidekiq reports whether a process has the title that Sidekiq takes as it begins to work.
func IsSidekiq(title string) bool { return sidekiqTitle.MatchString(title) }

//go:embed workers.sh
var workersScript string

// IsSupervisor reports whether a process is a shell of workers.sh. Each worker's command is the child of one of its own.
// It goes by the script's first words, which images of earlier releases have too.
func IsSupervisor(title string) bool {
	return strings.Contains(title, "\x00-c\x00# The start of an app that has workers.")
}

// withWorkers returns a command that leaves the workers under supervision, and becomes the server.
func withWorkers(server []string, workers []app.Worker) []string {
	if len(workers) == 0 {
		return server
	}
	argv, script := []string{"/bin/sh", "-c", "", "workers"}, workersScript
	// Users' text reaches the script only as arguments.
	refer := func(words ...string) string {
		var references []string
		for _, word := range words {
			references = append(references, fmt.Sprintf(`"${%d}"`, len(argv)-3))
			argv = append(argv, word)
		}
		return strings.Join(references, " ")
	}
	for _, worker := range workers {
		script += "supervise " + refer(worker.Name) + " " + refer(withoutIdleShell(worker.Argv)...) + "\n"
	}
	script += "exec " + refer(server...)
	argv[2] = script
	return argv
}
