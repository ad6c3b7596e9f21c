package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/lab/chaos/witness"
)

func (d *driver) Transact(random *rand.Rand, name string, padBytes int) (acknowledged bool) {
	via := Pick(random, d.nodes)
	call := d.newCall(d.stack(name), via, witness.Transact)
	call.PadBytes = padBytes
	d.send(via, call)
	return call.Acknowledged()
}

// keepTransacting gives the busiest stack transactions of 1 byte to 64 KB, for any fault to meet.
func (d *driver) keepTransacting(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, 100*time.Millisecond, func(context.Context) { d.Transact(random, d.names[0], 1<<random.IntN(17)) })
}
