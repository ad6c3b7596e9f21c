package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

var (
	trialStorms  int
	trialVariant string
)

// nextTrial sets the next of $TRIAL's variants, each "SHARES" or "SHARES+WORD", and returns a seed that a round of them shares.
// The first storm only warms up.
func (r *run) nextTrial() uint64 {
	variants, k := strings.Fields(os.Getenv("TRIAL")), trialStorms-1
	if trialStorms++; k < 0 {
		return r.Seed
	}
	round := k / len(variants)
	trialVariant = variants[(k+round)%len(variants)]
	shares, _, _ := strings.Cut(trialVariant, "+")
	_ = os.WriteFile(os.Getenv("TRIAL_FILE"), []byte(trialVariant), 0o644)
	for _, node := range r.own.Nodes {
		files, _ := filepath.Glob(fmt.Sprintf("/sys/fs/cgroup/cpu/tidewell-%d-*/cpu.shares", node.PID))
		if err := os.WriteFile(files[0], []byte(shares), 0); err != nil {
			panic(err)
		}
	}
	return r.Seed + 1 + uint64(round)
}
