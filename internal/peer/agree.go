package peer

import (
	"context"
	"time"
)

// FirstToAgree puts a question to all the nodes at once. It returns 0 if none agrees in time.
func FirstToAgree(ctx context.Context, nodes []ID, patience time.Duration, agrees func(context.Context, ID) bool) ID {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan ID, len(nodes))
	for _, node := range nodes {
		go func() {
			if !agrees(ctx, node) {
				node = 0
			}
			answers <- node
		}()
	}
	for range nodes {
		if node := <-answers; node != 0 {
			return node
		}
	}
	return 0
}
