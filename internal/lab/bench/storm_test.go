package bench

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/reference"
)

func TestASeedRepeatsAllButTheNonces(t *testing.T) {
	nonce, nonces := regexp.MustCompile(`nonce=\d+`), map[int64]bool{}
	storms := func(seed uint64) (lines []string) {
		r := newRun(Config{Seed: seed, Window: 6 * time.Second}, nil, nil)
		var stacks []*stack
		for i, runtime := range []string{"node", "gitea", "go", "redmine", "miniflux", "python", "java"} {
			stacks = append(stacks, newStack(fmt.Sprint(i), spec{runtime: runtime, size: reference.Size{HeapMB: 8, DBMB: 1, CacheMB: 1}}, "data"))
		}
		for range 3 {
			for _, a := range r.planStorm(stacks, firstSecondPercent) {
				for _, v := range a.firstVisits() {
					lines = append(lines, fmt.Sprint(a.name, a.due, a.savedAt, v.entry, nonce.ReplaceAllString(v.Path, "")))
					require.False(t, nonces[v.Nonce], "a commit would be sent twice")
					nonces[v.Nonce] = v.Nonce != 0
				}
			}
		}
		return lines
	}
	require.Equal(t, storms(1), storms(1))
	require.NotEqual(t, storms(1), storms(2))
	require.NotEqual(t, storms(0), storms(0))
}
