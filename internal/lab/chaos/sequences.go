package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/lab/chaos/witness"
)

// PostgreSQL logs 32 numbers at a time. A sequence is made or altered more often than that, so that any fault comes soon after.
const drawsPerSequence, drawsPerChange = 100, 10

// keepDrawing has send take numbers from one sequence after another.
func (d *driver) keepDrawing(ctx context.Context, random *rand.Rand, send func(context.Context, *entrance, witness.Request)) {
	draws := int64(0)
	repeat(ctx, random, 150*time.Millisecond, func(ctx context.Context) {
		send(ctx, Pick(random, d.nodes), witness.Request{ID: d.lastID.Add(1), Op: witness.Draw, Key: draws / drawsPerSequence, Alters: random.IntN(drawsPerChange) == 0})
		draws++
	})
}

func (d *driver) drawFromBusiest(_ context.Context, via *entrance, request witness.Request) {
	call := d.newCall(d.stacks[0], via, request.Op)
	call.Request = request
	d.send(via, call)
}

// draw records nothing, since a rewind takes the numbers back. The looks judge the sequences.
func (r *rewinder) draw(ctx context.Context, via *entrance, request witness.Request) {
	_, _ = r.ask(ctx, via, request)
}
