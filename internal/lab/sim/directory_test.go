package sim_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/lab/sim"
	"tidewell/internal/store/group"
)

// TestDirectory has clients race to extend one entry of a shard, each on the version that it read.
func TestDirectory(t *testing.T) { directoryScenario.check(t) }

var directoryScenario = scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
	d := directoryRun{history: newHistory(w)}
	d.run = newRun(w, directory.Shard(0).Group(), sim.Config{Size: 4, RealDir: realDir(t),
		Open: func(_ *sim.Process, _ group.ID, dir string) (group.Machine, error) { return directory.OpenShard(dir) },
	})
	defer d.stop()
	for i := range 4 {
		d.client(fmt.Sprint("writer", i), func(p caller) { d.extend(p) })
	}
	d.client("mover", d.move)
	d.storm(true, d.extend)
	d.expectDormancy()
	return d.count()
}}

type directoryRun struct {
	*run
	*history
}

func (d directoryRun) extend(p caller) bool {
	const key = "list"
	var entry directory.Entry
	floor := d.floor()
	if d.withGroup(p, time.Second, func(ctx context.Context, g *group.Handle) (err error) {
		entry, err = directory.GetAt(ctx, g, key)
		return err
	}) != nil {
		return false
	}
	var list []int
	_ = json.Unmarshal(entry.Value, &list) // empty at first
	d.read(floor, list)

	item := d.newItem()
	value, _ := json.Marshal(append(slices.Clip(list), item))
	for range 5 { // on other replicas, as the directory's client does
		err := d.withGroup(p, 700*time.Millisecond, func(ctx context.Context, g *group.Handle) error {
			return directory.PutAt(ctx, g, key, value, entry.Version, uint64(item))
		})
		if err == nil {
			d.acknowledged(floor, len(list), item)
			return true
		}
		if errors.Is(err, directory.ErrConflict) {
			d.refuse(item)
			break
		}
		if next := sim.Pick(p.Dice, d.Nodes).Process(); next != nil {
			p.Process = next
		}
	}
	return false
}
