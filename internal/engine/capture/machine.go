package capture

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// machine is what a process assumes of its host: the vdso's code belongs to one
// kernel build, and libraries choose their routines by CPU feature at start.
type machine struct {
	_           struct{} `cbor:",toarray"`
	Kernel      string
	CPUFeatures string
}

var thisMachine = sync.OnceValues(func() (machine, error) {
	var kernel []string
	for _, name := range []string{"osrelease", "version"} {
		text, err := os.ReadFile("/proc/sys/kernel/" + name)
		if err != nil {
			return machine{}, fmt.Errorf("name the kernel: %w", err)
		}
		kernel = append(kernel, strings.TrimSuffix(string(text), "\n"))
	}
	info, err := os.Open("/proc/cpuinfo")
	if err != nil {
		return machine{}, fmt.Errorf("read CPU features: %w", err)
	}
	defer info.Close()
	for lines := bufio.NewScanner(info); lines.Scan(); {
		if key, features, _ := strings.Cut(lines.Text(), ":"); strings.TrimSpace(key) == "flags" {
			return machine{Kernel: strings.Join(kernel, " "), CPUFeatures: features}, nil
		}
	}
	return machine{}, fmt.Errorf("read CPU features: %s lists none", info.Name())
})

// Platform stands for this machine's kernel and processor. An image runs only on its own platform.
// It is zero if they cannot be told, when no image can be saved either.
var Platform = sync.OnceValue(func() uint64 {
	here, err := thisMachine()
	if err != nil {
		return 0
	}
	return xxh3.HashString(here.Kernel + "\n" + here.CPUFeatures)
})

// check returns an error unless an image from m can run here.
func (m machine) check() error {
	here, err := thisMachine()
	switch {
	case err != nil:
		return err
	case m.Kernel != here.Kernel:
		return unusable("it was saved on kernel %q, and this is %q", m.Kernel, here.Kernel)
	case m.CPUFeatures != here.CPUFeatures:
		then, now := strings.Fields(m.CPUFeatures), strings.Fields(here.CPUFeatures)
		differing := slices.DeleteFunc(slices.Concat(then, now), func(feature string) bool {
			return slices.Contains(then, feature) && slices.Contains(now, feature)
		})
		return unusable("it was saved on a CPU that differs in %s", strings.Join(differing, ", "))
	}
	return nil
}
