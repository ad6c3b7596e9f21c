package sandbox

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// LookPath finds a program as a shell in the cell would. It may touch whatever is
// attached, so call it before DataDir is.
func (c *Cell) LookPath(name, workDir string, searchPath []string) (string, error) {
	absolute := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(workDir, path)
	}
	if strings.Contains(name, "/") {
		return absolute(name), nil
	}
	root, err := c.OpenRoot()
	if err != nil {
		return "", err
	}
	defer root.Close()
	for _, dir := range searchPath {
		path := absolute(filepath.Join(dir, name))
		if program, err := findProgram(root, path); err == nil {
			_ = program.Close()
			return path, nil
		}
	}
	return "", fmt.Errorf("there is no program %q in %s", name, strings.Join(searchPath, ":"))
}

// Interpreter returns the words of a program's #! line, or none if it is no script. Like LookPath, it must come before DataDir.
func (c *Cell) Interpreter(path string) ([]string, error) {
	const maxLineBytes = 256 // as in Linux
	root, err := c.OpenRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	program, err := findProgram(root, path)
	if err != nil {
		return nil, err
	}
	defer program.Close()
	file, err := os.Open(fmt.Sprint("/proc/self/fd/", program.Fd()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, maxLineBytes))
	line, _, _ := strings.Cut(string(head), "\n")
	if line, isScript := strings.CutPrefix(line, "#!"); isScript {
		return strings.Fields(line), err
	}
	return nil, err
}

// OpenRoot returns a handle to the cell's root folder.
func (c *Cell) OpenRoot() (*os.File, error) {
	return openHandle(fmt.Sprintf("/proc/%d/root", c.Init.PID()), unix.O_PATH)
}

// openIn opens a path as a process with that root would.
func openIn(root *os.File, path string, flags uint64) (*os.File, error) {
	how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS}
	fd, err := unix.Openat2(int(root.Fd()), path, &how)
	for tries := 0; err == unix.EAGAIN && tries < 100; tries++ { // a mount anywhere raced a ".."
		fd, err = unix.Openat2(int(root.Fd()), path, &how)
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

// findProgram returns a handle that cannot be read.
func findProgram(root *os.File, path string) (*os.File, error) {
	program, err := openIn(root, path, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	var info unix.Stat_t
	if unix.Fstat(int(program.Fd()), &info) != nil || info.Mode&unix.S_IFMT != unix.S_IFREG || info.Mode&0o111 == 0 {
		_ = program.Close()
		return nil, unix.EACCES
	}
	return program, nil
}
