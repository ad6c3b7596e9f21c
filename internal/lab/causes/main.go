// Command causes reads the events of `go test -json`, and says in a few lines why each test failed.
// `make test` ends with it, so that the causes outlast a log whose beginning is cut off.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
)

const linesEach, lineBytes = 12, 300

type test struct{ Package, Test string }

func (t test) contains(other test) bool {
	return t.Package == other.Package && t != other && (t.Test == "" || strings.HasPrefix(other.Test, t.Test+"/"))
}

var (
	framing  = regexp.MustCompile(`^\s*(=== |--- |FAIL\b|$)`)
	logEntry = regexp.MustCompile(`^ +\S+\.go:\d+: `)
	cause    = regexp.MustCompile(`Error Trace:|^panic: |^fatal error: |WARNING: DATA RACE| has a bug:$`)
)

func main() {
	if err := summarize(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func summarize(events io.Reader, w io.Writer) error {
	failed, output, err := read(events)
	for _, t := range failed {
		lines := slices.DeleteFunc(strings.Split(string(output[t]), "\n"), framing.MatchString)
		at := firstCause(lines)
		if at < 0 && (slices.ContainsFunc(failed, t.contains) || t.Test != "" && len(lines) == 0) {
			continue
		} else if at < 0 {
			lines = lines[max(0, len(lines)-linesEach):]
		} else {
			lines = lines[at:min(len(lines), at+linesEach)]
			if next := slices.IndexFunc(lines[1:], logEntry.MatchString); next >= 0 {
				lines = lines[:1+next]
			}
		}
		fmt.Fprintln(w, "\nFAILED:", strings.TrimSpace(t.Package+" "+t.Test))
		for _, line := range lines {
			fmt.Fprintf(w, "    %.*s\n", lineBytes, strings.TrimSpace(line))
		}
	}
	return err
}

// read counts a test as failed unless it has passed or was skipped: a panic ends its neighbours without a verdict.
func read(events io.Reader) (failed []test, output map[test][]byte, _ error) {
	output = map[test][]byte{}
	for decoder := json.NewDecoder(events); ; {
		var event struct {
			test
			Action, Output, ImportPath string
		}
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return failed, output, nil
		} else if err != nil {
			return failed, output, fmt.Errorf("read the tests' events: %w", err)
		}
		if event.ImportPath != "" { // the compiler's words
			event.Package, _, _ = strings.Cut(event.ImportPath, " ")
		}
		if _, known := output[event.test]; !known {
			failed = append(failed, event.test)
		}
		output[event.test] = append(output[event.test], event.Output...)
		if event.Action == "pass" || event.Action == "skip" {
			failed, output[event.test] = slices.DeleteFunc(failed, func(t test) bool { return t == event.test }), nil
		}
	}
}

// firstCause passes over the failures that package known expects. It returns -1 if there is no other.
func firstCause(lines []string) int {
	isExpected := false
	return slices.IndexFunc(lines, func(line string) bool {
		if logEntry.MatchString(line) || !strings.HasPrefix(line, " ") {
			isExpected = strings.Contains(line, ": expected failure, ")
		}
		return !isExpected && cause.MatchString(line)
	})
}
