package pager

import (
	"fmt"
	"os"
	"time"
)

var expLog = func() chan string {
	if os.Getenv("FLOG") == "" {
		return nil
	}
	c := make(chan string, 1<<16)
	go func() {
		f, _ := os.Create(fmt.Sprint(os.Getenv("FLOG"), ".", os.Getpid()))
		for range time.Tick(200 * time.Millisecond) {
			var b []byte
			for len(c) > 0 {
				b = append(b, <-c...)
			}
			f.Write(b)
		}
	}()
	return c
}()

func (p *Pager) expNote(at place, began, read time.Time, window int) {
	if expLog == nil || at.store.Pages() < 60000 {
		return
	}
	pos, packed := -1, false
	if e, ok := at.store.At(at.page); ok {
		for _, x := range p.image.Positions(e) {
			pos, packed = x, p.image.IsPacked(x)
		}
	}
	select {
	case expLog <- fmt.Sprintln(p.watch.epoch.UnixMilli(), at.store.Pages(), began.Sub(p.watch.epoch).Microseconds(), read.Sub(began).Microseconds(), time.Since(began).Microseconds(), at.page, pos, packed, window, p.lastQuote.Load().Prices):
	default:
	}
}
