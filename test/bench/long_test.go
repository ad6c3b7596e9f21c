//go:build long

package bench_test

import "testing"

func TestEveryRuntimeWakesAndBoots(t *testing.T) {
	requireNoMiss(t, []string{"node", "python", "go"}, []string{"lone", "peers"},
		map[string]int{"lone": 3, "peer: whole image": 1, "peer: cold boot": 1})
}
