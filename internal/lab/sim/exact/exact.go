// Package exact builds test programs in which all that runs in a synctest bubble runs the same way each time.
//
// A simulation can order its own events, but not what the Go runtime decides by chance or by the real clock: which
// ready case a select takes, which of two timers fires first, the order of a map or of a context's children, and when
// a goroutine is preempted. These builds overlay a few lines of the standard library, so the code under test needs no seam for that.
// journal/design/exact-replay.md has the other ways.
package exact

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces text that must occur exactly once, so that another version of Go fails the build and not a replay.
type edit struct{ old, new string }

const ownDice = "//go:linkname runtime_rand runtime.rand"

var edits = map[string][]edit{
	"runtime/synctest.go": {{"\tid      uint64 // unique id\n", "\tid      uint64\n\tdice    uint64\n\tarmed   uint32\n"}},
	"runtime/rand.go": {
		// What is left to this function is the seeds of maps, which caches make on their first use only.
		{"func rand() uint64 {\n", "func rand() uint64 {\n\tif getg().bubble != nil {\n\t\treturn 1\n\t}\n"},
		{"//go:linkname maps_rand internal/runtime/maps.rand", `//go:linkname bubbleRand
func bubbleRand() uint64 {
	gp := getg().m.curg
	if gp == nil || gp.bubble == nil {
		return rand()
	}
	gp.bubble.dice += 0x9e3779b97f4a7c15
	hi, lo := math.Mul64(gp.bubble.dice, gp.bubble.dice^0xe7037ed1a0b428db)
	return hi ^ lo
}

//go:linkname maps_rand internal/runtime/maps.rand`},
	},
	"runtime/alg.go":    {{"hashkey[i] = uintptr(bootstrapRand())", "hashkey[i] = uintptr(i+1) * 0x7f4a7c15"}, {"\tkey[i] = bootstrapRand()", "\tkey[i] = uint64(i+1) * 0x9e3779b97f4a7c15"}},
	"runtime/select.go": {{"cheaprandn(uint32(norder + 1))", "uint32(bubbleRand() % uint64(norder+1))"}},
	"runtime/time.go":   {{"t.rand = cheaprand()", "getg().bubble.armed++\n\t\t\tt.rand = getg().bubble.armed"}}, // no draw: crypto/rand arms one on its first use only
	"runtime/proc.go": { // one queue, first come first served, and nobody is preempted
		{"func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\n\tif gomaxprocs == 1 {\n\t\treturn 0\n\t}\n"},
		{"if !haveSysmon && next {", "if next {"},
		{"pp.schedtick%61 == 0 && !sched.runq.empty()", "gomaxprocs > 1 && pp.schedtick%61 == 0 && !sched.runq.empty()"},
	},
	"math/rand/rand.go":    {{ownDice, "//go:linkname runtime_rand runtime.bubbleRand"}},
	"math/rand/v2/rand.go": {{ownDice, "//go:linkname runtime_rand runtime.bubbleRand"}},
	"os/tempfile.go":       {{ownDice, "//go:linkname runtime_rand runtime.cheaprand64"}}, // other processes share its folders
	"context/context.go": { // its children are keyed by their addresses
		{"\t\"sync\"\n", "\t\"maps\"\n\t\"slices\"\n\t\"sync\"\n"},
		{"children map[canceler]struct{} //", "born int\n\tchildren map[canceler]int //"},
		{"make(map[canceler]struct{})", "make(map[canceler]int)"},
		{"p.children[child] = struct{}{}", "p.born++\n\t\t\tp.children[child] = p.born"},
		{"for child := range c.children {", "for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
	},
}

// Build compiles a package's tests into dir, with the tags "exact" and "faults", and returns the program.
// That must run on one thread, and collect its garbage only while the bubble is at rest.
func Build(ctx context.Context, pkg, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("find Go: %w", err)
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for name, edits := range edits {
		original, edited := filepath.Join(strings.TrimSpace(string(root)), "src", name), filepath.Join(dir, strings.ReplaceAll(name, "/", "-"))
		if err := apply(edits, original, edited); err != nil {
			return "", err
		}
		overlay.Replace[original] = edited
	}
	list, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "exact.test")
	encoded, _ := json.Marshal(overlay) // strings always encode
	if err := os.WriteFile(list, encoded, 0o600); err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-tags", "exact,faults", "-overlay", list, "-o", program, pkg).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", pkg, err, out)
	}
	return program, nil
}

func apply(edits []edit, from, to string) error {
	source, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	text := string(source)
	for _, e := range edits {
		if strings.Count(text, e.old) != 1 {
			return fmt.Errorf("%s does not have %q once: package exact must follow this version of Go", from, e.old)
		}
		text = strings.Replace(text, e.old, e.new, 1)
	}
	return os.WriteFile(to, []byte(text), 0o600)
}
