// Package proc reads a process's files under /proc. A freeze reads several for
// each thread and descriptor, so it parses only what is asked for.
package proc

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// DeletedSuffix is what the kernel adds to the path of a file that has lost its name.
const DeletedSuffix = " (deleted)"

// Path returns the path of a file under /proc/pid.
func Path(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

// MappedFile returns the link to the file that a process maps at exactly that range.
func MappedFile(pid int, start, end uint64) string {
	return fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, start, end)
}

// file is an open file. os.File would add a stat and the poller, which cost more
// than reading most of them does.
type file int

func (f file) Read(b []byte) (int, error) {
	n, err := unix.Read(int(f), b)
	if n == 0 {
		err = io.EOF
	}
	return max(n, 0), err
}

// With keeps a file open while read runs.
func With(pid int, name string, read func(io.Reader) error) error {
	path := Path(pid, name)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = read(file(fd))
		unix.Close(fd)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// Read returns the text of a file.
func Read(pid int, name string) (string, error) {
	text := bytes.NewBuffer(make([]byte, 0, 4*bytes.MinRead))
	err := With(pid, name, func(file io.Reader) error {
		_, err := text.ReadFrom(file)
		return err
	})
	return text.String(), err
}

// List returns the numeric names in a folder, in no certain order.
func List(pid int, name string) ([]int, error) {
	dir, err := os.Open(Path(pid, name))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(-1)
	return Numbers(names), err
}

// Numbers returns those of the words that are numbers.
func Numbers(words []string) (numbers []int) {
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// IsOfLaterThread reports whether a path in /proc names a thread other than its
// process's first. A rebuild opens files before it makes those threads.
func IsOfLaterThread(path string) bool {
	var pid, tid int
	_, err := fmt.Sscanf(path, "/proc/%d/task/%d", &pid, &tid)
	return err == nil && tid != pid
}
