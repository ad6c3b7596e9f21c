package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

// The copy stands for the same file on another machine, where any other file may have the old numbers.
func TestTheLoaderKnowsItsLibrariesByTheirNewNumbers(t *testing.T) {
	t.Parallel()
	dir := capturetest.Folder(t)
	shell := func(script string) {
		require.Equal(t, "done", capturetest.Boot(t, dir, "/bin/sh", "-ec", script+"; echo done").Line())
	}
	shell(`for n in 1 2 3 4; do echo "int n = $n * 10; int next(void) { return n++; }" | gcc -shared -fPIC -xc -o $n.so -; done`)
	part := capturetest.Boot(t, dir, "/usr/bin/python3", "-uc", `
import ctypes
while True:
    print(ctypes.CDLL("./" + input()).next())`)
	require.Equal(t, "10", part.Ask("1.so"))
	for _, n := range []string{"2", "3", "4"} {
		part.Cycle()
		part.Sleep()
		shell("n=" + n + "; mv 1.so heir$n; cp -p heir$n 1.so; cat $n.so > heir$n; ln -s 1.so alias$n")
		part.Wake()
		require.Equal(t, n+"0", part.Ask("heir"+n))
	}
	require.Equal(t, "11", part.Ask("alias4"), "a second name loads no second copy")
}
