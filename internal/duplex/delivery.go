package duplex

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// byteTime is how long the slowest reader that is waited for takes over a byte.
	byteTime = time.Millisecond
	// maxHeldBytes is what a node on the way may have to pass on before it takes more. It makes an hour.
	maxHeldBytes = 3_600_000
)

// timeToRead returns how long a reader that has taken so much may need for what it still holds.
func timeToRead(taken uint64) time.Duration {
	return time.Duration(min(taken, maxHeldBytes)) * byteTime
}

// progress follows what the other end of a connection takes.
type progress struct {
	taken uint64
	at    time.Time
}

// stillFor returns how long the other end has shown no sign of reading. One that is full takes nothing until it
// has read much of what it holds, which can be megabytes. So the time that this may need does not count.
func (p *progress) stillFor(info unix.TCPInfo, now time.Time) time.Duration {
	if p.at.IsZero() || info.Bytes_acked != p.taken {
		p.taken, p.at = info.Bytes_acked, now
	}
	still := now.Sub(p.at)
	if isFull := info.Snd_wnd < info.Snd_mss; isFull {
		still -= timeToRead(p.taken)
	}
	return max(still, 0)
}

// Follow returns a function, to call about once a second, that reports whether the other end may still be reading.
func Follow(conn net.Conn) (mayBeReading func() bool) {
	reader := new(progress)
	return func() bool { return reader.stillFor(tcpInfo(conn), time.Now()) == 0 }
}

// AwaitDelivery waits for the other end to acknowledge what has been written, which a reset would drop.
// It gives up once the connection has closed, or the other end has been still for HalfOpenTime.
func AwaitDelivery(conn net.Conn) {
	const look = 20 * time.Millisecond
	for reader := new(progress); ; time.Sleep(look) {
		info := tcpInfo(conn)
		if info.State == unix.BPF_TCP_CLOSE || info.Notsent_bytes == 0 && info.Unacked == 0 || reader.stillFor(info, time.Now()) >= HalfOpenTime {
			return
		}
	}
}
