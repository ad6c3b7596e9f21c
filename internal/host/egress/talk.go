package egress

import "time"

const (
	// Bytes with no gap of burstGap between them are one burst. Work is borne for answerWindow without a sign of it.
	burstGap, answerWindow = 2 * time.Second, 60 * time.Second
	// A ping and its pong are as long as each other, but for a WebSocket's mask, and no longer than maxPingBytes.
	maskBytes, maxPingBytes = 4, 512
	// minMessageBytes is more than keepalives have.
	minMessageBytes = 128
)

// talk follows who has said how much on a connection. It cannot read what was said: bytes that come
// straight after a question may be its answer, or only a session ticket or an acknowledgement.
type talk struct {
	moved          time.Time // when bytes last went either way
	sent, received int       // in the last burst

	asked     time.Time // the end of the first burst to which nothing has come back; zero if there is none
	isAsking  bool      // that burst is the last
	spoke     message   // the app's last burst, unless it has surely been answered
	spokeLast message   // what spoke was before the last burst
}

type message struct {
	at    time.Time
	bytes int
}

// carry adds bytes to the last burst, or begins another.
func (t *talk) carry(now time.Time, sent, received int) {
	if now.Sub(t.moved) >= burstGap {
		t.sent, t.received, t.isAsking, t.spokeLast = 0, 0, false, t.spoke
	}
	t.moved, t.sent, t.received = now, t.sent+sent, t.received+received
}

func (t *talk) send(now time.Time, count int) {
	t.carry(now, count, 0)
	t.isAsking = t.isAsking || t.asked.IsZero() // so keepalives that get no answer stop counting
	t.keepSending(now)
	t.forgetPing()
}

// keepSending notes that the last bytes were still leaving at that time.
func (t *talk) keepSending(until time.Time) {
	t.moved, t.spoke = until, message{until, t.sent}
	if t.isAsking {
		t.asked = until
	}
}

// receive reports whether the bytes are an answer that the app has had to wait for.
func (t *talk) receive(now time.Time, count int) (awaited bool) {
	t.carry(now, 0, count)
	t.asked, t.isAsking = time.Time{}, false
	t.forgetPing()
	if t.sent == 0 && t.received >= minMessageBytes {
		awaited, t.spoke = t.spoke.bytes >= minMessageBytes && now.Sub(t.spoke.at) < answerWindow, message{}
	}
	return awaited
}

func (t *talk) forgetPing() {
	if extra := t.sent - t.received; t.received > 0 && t.received <= maxPingBytes && (extra == 0 || extra == maskBytes) {
		t.asked, t.isAsking, t.spoke = time.Time{}, false, t.spokeLast
	}
}

func (t *talk) isMoving(now time.Time) bool { return now.Sub(t.moved) < burstGap }
func (t *talk) awaits(now time.Time) bool   { return now.Sub(t.asked) < answerWindow }
func (t *talk) mayAwait(now time.Time) bool { return now.Sub(t.spoke.at) < answerWindow }
