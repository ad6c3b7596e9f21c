package platform

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Machine is a Platform in full, as an image records it.
type Machine struct {
	// Kernel and Flags are the text that Build stands for.
	Kernel, Flags string
	Traits        Traits
	VDSO          VDSO
}

// Platform returns what nodes tell each other of it.
func (m Machine) Platform() Platform {
	return Platform{Build: xxh3.HashString(m.Kernel + "\n" + m.Flags), Traits: m.Traits}
}

// Here returns this machine's platform. It is zero if that cannot be told, when no image can be saved either.
var Here = sync.OnceValue(func() Platform {
	here, err := ThisMachine()
	if err != nil {
		return Platform{}
	}
	return here.Platform()
})

// ThisMachine describes the machine that this process runs on.
var ThisMachine = sync.OnceValues(func() (m Machine, err error) {
	if m.Kernel, err = kernelName(); err != nil {
		return m, fmt.Errorf("name the kernel: %w", err)
	}
	var major, minor Series
	if _, err := fmt.Sscanf(m.Kernel, "%d.%d", &major, &minor); err != nil {
		return m, fmt.Errorf("read the version of kernel %q: %w", m.Kernel, err)
	}
	if m.Flags, err = listedFlags(); err != nil {
		return m, fmt.Errorf("read CPU features: %w", err)
	}
	if m.VDSO, err = ownVDSO(); err != nil {
		return m, fmt.Errorf("read the vDSO: %w", err)
	}
	entries, err := unix.Auxv()
	if err != nil {
		return m, fmt.Errorf("read the auxiliary vector: %w", err)
	}
	auxv := map[uintptr]uintptr{}
	for _, entry := range entries {
		auxv[entry[0]] = entry[1]
	}
	m.Traits = Traits{Series: 1000*major + minor, VDSO: m.VDSO.Digest()}
	m.Traits.describeProcessor(auxv)
	return m, nil
})

func kernelName() (string, error) {
	var words []string
	for _, name := range []string{"osrelease", "version"} {
		text, err := os.ReadFile("/proc/sys/kernel/" + name)
		if err != nil {
			return "", err
		}
		words = append(words, strings.TrimSuffix(string(text), "\n"))
	}
	return strings.Join(words, " "), nil
}

func listedFlags() (string, error) {
	info, err := os.Open("/proc/cpuinfo")
	if err != nil {
		return "", err
	}
	defer info.Close()
	for lines := bufio.NewScanner(info); lines.Scan(); {
		if key, flags, _ := strings.Cut(lines.Text(), ":"); strings.TrimSpace(key) == "flags" {
			return flags, nil
		}
	}
	return "", fmt.Errorf("%s lists none", info.Name())
}
