package sim_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
)

// TestLedger has nodes seize one stack from each other, and write to its volume as its owner.
func TestLedger(t *testing.T) { ledgerScenario.check(t) }

const stackID app.ID = "shop.simulated"

var ledgerScenario = scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
	l := ledgerRun{history: newHistory(w)}
	l.run = newRun(w, directory.GroupID(stackID), sim.Config{Size: 4, RealDir: realDir(t), Open: openLedger})
	defer l.stop()
	for i := range 3 {
		l.client(fmt.Sprint("owner", i), func(p caller) { l.own(p) })
	}
	l.client("mover", l.move)
	l.storm(true, l.own)
	l.expectDormancy()
	return l.count()
}}

type ledgerRun struct {
	*run
	*history
}

func ledgersOf(p *sim.Process) *ledger.Set {
	set, _ := p.Local.LoadOrStore("ledgers", new(ledger.Set))
	return set.(*ledger.Set)
}

func openLedger(p *sim.Process, _ group.ID, dir string) (group.Machine, error) {
	return ledgersOf(p).Open(stackID, dir)
}

// rowBatch is a volume batch that puts an item in one block of one file, whatever was there.
func rowBatch(position, item int) (batch []byte) {
	const version, setAttr, setBlock, inode, regularFile = 1, 1, 2, 2, 0o100600
	row := fmt.Sprintf("row %d=%d;", position, item)
	for _, number := range []int{version, setAttr, inode, regularFile, 1, 1 << 30, 0, 0, 0, setBlock, inode, position, len(row)} {
		batch = binary.AppendUvarint(batch, uint64(number))
	}
	return append(batch, row...)
}

var rowPattern = regexp.MustCompile(`row (\d+)=(\d+);`)

// readRows loads the list from a volume, as a database does when it boots.
func readRows(w *sim.World, store *volume.Store) (list []int, err error) {
	snapshot, err := store.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var content bytes.Buffer
	if _, err := snapshot.WithoutPoints().WriteTo(&content); err != nil {
		return nil, err
	}
	for _, row := range rowPattern.FindAllSubmatch(content.Bytes(), -1) {
		if string(row[1]) != strconv.Itoa(len(list)) {
			w.Failf("lost write: the volume has row %s, and no row %d", row[1], len(list))
		}
		item, _ := strconv.Atoi(string(row[2]))
		list = append(list, item)
	}
	return list, nil
}

// own claims the stack, and then reads and writes from its own memory for as long as it is let.
func (l ledgerRun) own(p caller) (wrote bool) {
	_ = l.withGroup(p, 8*time.Second, func(ctx context.Context, g *group.Handle) error {
		machine, ok := g.Machine().(*ledger.Machine)
		if !ok {
			return nil
		}
		tenure, err := ledger.Claim(ctx, g, ledger.Activation{Owner: p.ID, Revision: machine.State().Revision, Nonce: p.Uint64()})
		if p.Yield(); err != nil {
			return err
		}
		defer tenure.End(errors.New("done"))
		defer context.AfterFunc(ctx, func() { tenure.End(ctx.Err()) })()
		l.Notef("node %d owns epoch %d", p.ID, tenure.Epoch())
		store, err := tenure.Machine().Volume(app.DB)
		if err != nil {
			return err
		}
		list, err := readRows(l.World, store)
		for steps := 1 + p.IntN(12); err == nil && steps > 0; steps-- {
			floor := l.floor()
			if p.Chance(0.5) {
				list, err = l.writeRows(p, tenure, list)
				wrote = wrote || err == nil
			} else if err = tenure.Confirm(ctx); err == nil {
				p.Yield()
				l.read(floor, list)
			}
			p.Sleep(p.Between(0, 200*time.Millisecond))
		}
		return err
	})
	return wrote
}

// writeRows appends a few rows without waiting in between.
func (l ledgerRun) writeRows(p caller, tenure *ledger.Tenure, list []int) (_ []int, err error) {
	floor, first := l.floor(), len(list)
	var results []<-chan error
	for range 1 + p.IntN(4) {
		list = append(list, l.newItem())
		results = append(results, tenure.VolumeLog(app.DB).Append(rowBatch(len(list)-1, list[len(list)-1])))
		p.Yield()
	}
	for i, result := range results {
		err = <-result
		if p.Yield(); err != nil {
			break
		}
		l.acknowledged(floor, first+i, list[first+i])
	}
	return list, err
}
