package pager_test

import (
	"fmt"
	"strconv"
	"testing"
	"tidewell/internal/engine/capture"
)

func TestSeer(t *testing.T) {
	s := boot(t, compile(t, "seer"))
	s.Sleep()
	for _, how := range []string{"1 1", "4 1", "4 2"} {
		seen, esc := 0, int64(0)
		for i := range 100 {
			wakeWith(t, s.Part, func(*capture.RestoreOptions) {})
			n, _ := strconv.Atoi(s.Ask(fmt.Sprint(i, " ", how)))
			seen += n
			esc += s.Pager.Escorts()
			s.Kill()
		}
		fmt.Println(how, seen, "of", esc)
	}
}
