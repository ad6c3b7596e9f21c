//go:build long

package faults

import (
	"fmt"
	"testing"
)

func TestEveryVerbCanBeCutAtEachStepAndRepeated(t *testing.T) {
	for name, verb := range everyVerb {
		for _, nodes := range []int{1, 3} {
			for _, killed := range []victim{theNode, theClient} {
				if name == "move" && nodes == 1 {
					continue
				}
				t.Run(fmt.Sprintf("%d/%s/%s", nodes, killed, name), func(t *testing.T) {
					t.Parallel()
					cutAtEachStep(t, nodes, verb, killed)
				})
			}
		}
	}
}
