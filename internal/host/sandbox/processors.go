package sandbox

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// onlineList is where the C library, and so Python, PHP and nginx, count processors. The shims read it for Node and Ruby.
// Only the count is lowered: a narrower affinity would tie a wake to busy cores. See journal/design/first-deploys.md.
const onlineList = cpuDir + "/online"

// nodeProcessors is read before any thread narrows its own affinity.
var nodeProcessors = func() (numbers []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // it fails only beyond 1,024, and then the machine's list stays
	for n := 0; len(numbers) < set.Count(); n++ {
		if set.IsSet(n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}()

// bytesPerProcessor leaves a server that starts two workers for each processor over 100 MB for a worker.
const bytesPerProcessor = 256 << 20

// Processors returns how many of the node's processors the limits can keep busy: by their quota, or else by their memory.
func (l Limits) Processors() int {
	count := cmp.Or(math.Ceil(l.CPUs), math.Ceil(float64(l.MemoryBytes)/bytesPerProcessor))
	if count > 0 && count < float64(len(nodeProcessors)) {
		return int(count)
	}
	return len(nodeProcessors)
}

// coverProcessors lays a list of the node's processors over the machine's, and returns its file, or nil.
func (r *root) coverProcessors() (list *os.File) {
	const own = runDir + "/processors"
	if len(nodeProcessors) == 0 {
		return nil
	}
	r.do("list processors", func() (err error) {
		if list, err = os.Create(own); err == nil {
			_, err = list.WriteString(inRanges(nodeProcessors))
		}
		return err
	})
	r.do("cover "+onlineList, func() error { return unix.Mount(own, onlineList, "", unix.MS_BIND, "") })
	return list
}

// showProcessors shortens that list and closes it, before the cell has a tenant.
func (c *Cell) showProcessors(count int) error {
	if c.processors == nil {
		return nil
	}
	defer c.processors.Close()
	if count < len(nodeProcessors) {
		written, err := c.processors.WriteAt([]byte(inRanges(nodeProcessors[:count])), 0)
		if err := cmp.Or(err, c.processors.Truncate(int64(written))); err != nil {
			return err
		}
	}
	return dateAsOwn(c.processors)
}

// inRanges writes rising numbers as Linux does: 0-3,8.
func inRanges(numbers []int) string {
	var ranges []string
	for len(numbers) > 0 {
		last := 0
		for last+1 < len(numbers) && numbers[last+1] == numbers[last]+1 {
			last++
		}
		text := fmt.Sprint(numbers[0])
		if last > 0 {
			text += fmt.Sprint("-", numbers[last])
		}
		ranges, numbers = append(ranges, text), numbers[last+1:]
	}
	return strings.Join(ranges, ",") + "\n"
}
