package sim_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/lab/sim/exact"
)

var wantExact = flag.Bool("exact", false, "run in a build in which every seed replays")

// Files with build tags set these.
var isExact, isRace bool

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	switch asked := flag.Lookup("test.run").Value.String() + flag.Lookup("test.list").Value.String(); {
	case *wantExact && !isExact:
		err = runExactly()
	case isRace && asked == "":
		err = runInProcesses()
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
}

func runExactly() error {
	dir, err := os.MkdirTemp("", "tidewell-exact-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, err := exact.Build(context.Background(), ".", dir)
	if err != nil {
		return err
	}
	run := exec.Command(program, os.Args[1:]...)
	run.Stdout, run.Stderr = os.Stdout, os.Stderr
	return run.Run()
}

var verdictLine = regexp.MustCompile(`(?m)^\x16?(PASS|FAIL)\n`)

// runInProcesses gives each test a process, since one with the race detector has only one thread.
func runInProcesses() error {
	list, err := exec.Command(os.Args[0], "-test.list", ".").Output()
	if err != nil {
		return err
	}
	// Only one process may keep go test's list of the files that were read.
	args := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	var mu sync.Mutex
	var failures error
	var tests errgroup.Group
	tests.SetLimit(max(runtime.NumCPU()/3, 2))
	for _, name := range longestFirst(strings.Fields(string(list))) {
		for _, share := range sharesOf(name) {
			tests.Go(func() error {
				out, err := exec.Command(os.Args[0], slices.Concat(args, share, []string{"-test.run=^" + name + "$"})...).CombinedOutput()
				mu.Lock()
				defer mu.Unlock()
				if _, _ = os.Stdout.Write(verdictLine.ReplaceAll(out, nil)); err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
				}
				return nil
			})
		}
	}
	if _ = tests.Wait(); failures == nil {
		fmt.Println("PASS")
	}
	return failures
}

// sharesOf returns the flags of each process of a test. The slowest scenarios have two.
func sharesOf(name string) [][]string {
	if *seedCount > 0 || !strings.Contains(name, "Withdrawn") && !strings.Contains(name, "PlannedSteps") {
		return [][]string{nil}
	}
	half := fmt.Sprint("-seeds=", slowSeeds/2)
	return [][]string{{half}, {half, fmt.Sprint("-seed=", *firstSeed+slowSeeds/2)}}
}

// slowSeeds is how many seeds those run by default.
const slowSeeds = 8

var longTests = regexp.MustCompile(`Withdrawn|PlannedSteps|Replays|ExactBuild|^Test(Log|Ledger|Recovery)$`)

func longestFirst(names []string) []string {
	return slices.Concat(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !longTests.MatchString(name) }), slices.DeleteFunc(names, longTests.MatchString))
}
